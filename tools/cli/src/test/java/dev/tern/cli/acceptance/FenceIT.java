package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Oregon is only cut off, and still runs, when an operator declares it lost. */
class FenceIT {
  private final TestCluster cluster = new TestCluster(FenceIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void aRegionIsReplacedOnlyOnceItIsFencedAndThenConfirmsNothing(@TempDir Path spare) {
    cluster.run(
        "up --regions 3 --nodes 1 --heap-mib 384 --no-standby --base-port "
            + ClusterSpec.freeBasePort());
    until("an append", () -> in("oregon").append("log", "saved"), Reply::served);
    cluster.run("backup --to " + spare.resolve("backup"));
    cluster.run("fault cut oregon");

    assertThat(cluster.loseByConfigOf("virginia-1", "oregon").output())
        .contains("oregon is not fenced", "fence.command");
    assertThat(cluster.loseByConfigOf("oregon-1", "oregon").output())
        .contains("a region which goes on");
    until("an append", () -> in("oregon").append("log", "given up"), Reply::served);

    cluster.run("lose oregon --accept-data-loss");
    assertThat(cluster.local().node("oregon-1").state()).isEqualTo(NodeState.STOPPED);
    cluster.run("restore --heir virginia --from " + spare.resolve("backup"));
    until("an append", () -> in("virginia").append("log", "restored"), Reply::served);

    cluster.run("fault start oregon-1");
    cluster.local().awaitReady("oregon-1");
    assertThat(in("oregon").append("log", "forked")).matches(it -> !it.served(), "not served");

    cluster.run("fault heal");
    until(
        "oregon to hear",
        () -> cluster.logOf("oregon-1"),
        it -> it.contains("This region has been declared lost"));
    assertThat(in("oregon").append("log", "forked")).matches(it -> !it.served(), "not served");

    cluster.run("down");
    cluster.run("up");
    assertThat(toUpgrade()).containsExactly("virginia-1", "frankfurt-1");

    // The command is repeated while a namesake runs, and is not yet a member.
    cluster.run("fault cut oregon");
    CompletableFuture<String> join =
        CompletableFuture.supplyAsync(
            () -> cluster.run("region join oregon"), Thread::startVirtualThread);
    until("new nodes", this::toUpgrade, it -> it.contains("oregon-1"));
    cluster.run("lose oregon --accept-data-loss");
    cluster.run("fault heal");
    join.join();
    until("an append", () -> in("oregon").append("log", "anew"), Reply::served);

    assertThat(toUpgrade()).contains("oregon-1");
    assertThat(cluster.local().dir().resolve("lost/oregon-1.1/data/store")).isNotEmptyDirectory();
  }

  private List<String> toUpgrade() {
    return cluster.local().rollout().nodes().stream().map(LocalNode::name).toList();
  }

  private HttpEntrance in(String region) {
    return cluster.http(region).getFirst();
  }
}
