package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.NodeState;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Oregon is promoted onto a region that has a node of three down. */
class HinderedPromotionIT {
  private final TestCluster cluster = new TestCluster(HinderedPromotionIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void theOtherTwoServeIt() {
    cluster.run(
        "up --regions 3 --nodes 3 --loops 1 --heap-mib 384 --no-standby --base-port "
            + ClusterSpec.freeBasePort());
    cluster.run("standby on");
    HttpEntrance oregon = cluster.http("oregon").getFirst();
    until("an append", () -> oregon.update("SingleLog/log/appendSurviving", "kept"), Reply::served);
    // Until then a node's guest store may be unable to do without another.
    until(
        "all to catch up",
        () -> cluster.attempt("status"),
        it -> it.output().contains("All is well"));
    cluster.run("fault kill virginia-3 frankfurt-3");

    TestCluster.Outcome promotion =
        until("a standby", this::promoteOrRestart, it -> !it.output().contains("no standby"));

    assertThat(promotion.output()).contains("oregon is served");
    HttpEntrance abroad = cluster.http("frankfurt").getFirst();
    assertThat(until("a read", () -> abroad.entries("log"), Reply::served).entries())
        .containsExactly("kept");
  }

  /** A standby may be given up for a while, even just as its region is powered off. */
  private TestCluster.Outcome promoteOrRestart() {
    cluster.local().nodes("oregon").stream()
        .filter(it -> it.state() != NodeState.RUNNING)
        .forEach(it -> cluster.local().start(it.name()));
    return cluster.attempt("promote oregon --accept-data-loss");
  }
}
