package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** An operator's dealings with letters that failed, on real processes. */
@EnabledOnOs(OS.LINUX)
class DeadLettersIT {
  @Test
  void failedLettersOutliveTheirHostAndAreRetriedOnceOrDropped() throws IOException {
    try (var rogues = new RogueCluster(DeadLettersIT.class, "--regions 2 --nodes 1")) {
      TestCluster cluster = rogues.cluster();
      HttpEntrance abroad = cluster.http(cluster.local().regions().getLast()).getFirst();
      assertThat(rogues.http().call("Rogue/ana/post", "bo", "1st-throw").served()).isTrue();
      assertThat(abroad.call("Rogue/cy/remind", "throw").served()).isTrue();
      awaitKept(cluster, 2);

      cluster.local().nodes().forEach(node -> cluster.local().faults().kill(node.name()));
      cluster.mend();

      assertThat(awaitKept(cluster, 2))
          .contains("Rogue/ana #", "Rogue/bo/act [\"1st-throw\"]", "Rogue/cy/act [\"throw\"]");
      assertThat(cluster.attempt("status").output()).contains("Dead letters in virginia: 1");
      assertThat(rogues.count("Rogue/bo")).as("only the honest letter").isEqualTo(1);

      assertThat(cluster.run("letters drop Rogue/cy")).contains("dropped: 1");
      assertThat(cluster.run("letters retry --all")).contains("sent again: 1");
      assertThat(cluster.run("letters retry --all")).contains("sent again: 0");

      until("the retry", () -> rogues.count("Rogue/bo"), count -> count == 2);
      awaitKept(cluster, 0);
      assertThat(rogues.count("Rogue/cy")).isZero();
    }
  }

  private static String awaitKept(TestCluster cluster, int letters) {
    return until(
            letters + " dead letters",
            () -> cluster.attempt("letters list"),
            it -> it.exitCode() == 0 && it.output().contains("kept: " + letters))
        .output();
  }
}
