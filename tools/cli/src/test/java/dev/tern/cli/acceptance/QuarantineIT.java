package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

final class QuarantineIT {
  private static final String BAN = "act of Rogue 'k', for unnamed callers";

  @Test
  void aBanOutlivesItsNodesAndEndsByCommandOrWithANewBuild() throws IOException {
    try (var rogues = new RogueCluster(QuarantineIT.class, "--regions 1 --nodes 1")) {
      TestCluster cluster = rogues.cluster();
      assertThat(served(rogues).length()).isEqualTo(1);
      offendUntilBanned(rogues);
      assertThat(cluster.attempt("status").output()).contains("Quarantined in virginia: " + BAN);

      Patience.until("an update", () -> rogues.http().call("Rogue/k/add"), Reply::served);
      restart(cluster.local());
      Patience.until("the ban", () -> rogues.quarantine("list"), it -> it.contains(BAN));
      assertThat(rogues.http().call("Rogue/k/act", "nothing").detail()).contains("quarantined");

      rogues.quarantine("release", "all");
      assertThat(rogues.http().call("Rogue/k/act", "nothing").length()).isEqualTo(3);
      // A node reuses its last survey of the cluster for a moment.
      Patience.until(
          "the list", () -> rogues.quarantine("list"), it -> it.contains("nothing is quarantined"));

      offendUntilBanned(rogues);
      Files.writeString(rogues.app().resolve("mended.txt"), "another build");
      cluster.local().rollout().stage(List.of(rogues.app()));
      restart(cluster.local());
      assertThat(served(rogues).length()).isEqualTo(4);
      rogues.assertNoNodeDied();
    }
  }

  private static Reply served(RogueCluster rogues) {
    return Patience.until("act", () -> rogues.http().call("Rogue/k/act", "nothing"), Reply::served);
  }

  private static void offendUntilBanned(RogueCluster rogues) {
    Patience.until(
        "the quarantine",
        () -> rogues.http().call("Rogue/k/act", "spin"),
        it -> it.is(Reply.Status.INVALID) && it.detail().contains("quarantined"));
  }

  private static void restart(LocalCluster cluster) {
    cluster.stop("virginia-1");
    cluster.start("virginia-1");
    cluster.awaitServing();
  }
}
