package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.lanternfall.probe.SingleLogRef;
import dev.tern.local.ClusterSpec;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A running, secured cluster is given standbys, and oregon is then promoted from its own. */
class StandbyIT {
  private final TestCluster cluster = new TestCluster(StandbyIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void aPromotedRegionHasItsUpdatesAndItsOldSiteConfirmsNone() throws IOException {
    cluster.run(
        "up --regions 3 --nodes 1 --groups 2 --heap-mib 384 --no-standby --secure --base-port "
            + ClusterSpec.freeBasePort());
    JavaEntrance client = cluster.java("oregon");
    HttpEntrance oldSite = in("oregon");
    until("an append", () -> client.append("log", "filled"), Reply::served);
    assertThat(cluster.attempt("status").output()).contains("tern standby --dir");
    assertThat(cluster.attempt("promote oregon").output()).contains("no standby");

    cluster.run("standby on");
    until(
        "a marked append",
        () -> oldSite.update("SingleLog/log/appendSurviving", "shipped"),
        Reply::served);
    // With no key, so that no result has to expire first.
    SingleLogRef erased = SingleLogRef.of(cluster.client("oregon"), "erased");
    until("a secret", () -> erased.append("a secret").exceptionally(_ -> 0).join(), it -> it > 0);
    cluster.run("erase SingleLog/erased --wait 600 --without-backups");
    assertThat(cluster.filesWith("a secret")).isEmpty();
    // On a starved machine a standby may be given up for a while, and the command then changes
    // nothing.
    until("a promotion", this::promoteOrRestart, it -> it.exitCode() == 0);

    assertThat(cluster.run("promote oregon --accept-data-loss"))
        .contains("oregon is served from the machines of");
    assertThat(in("oregon").name()).startsWith("oregon-at-");
    until("the client to find the new site", () -> client.append("log", "moved"), Reply::served);
    cluster.local().start("oregon-1");
    cluster.local().awaitListening("oregon-1");
    until(
        "the old site to hear",
        () -> cluster.logOf("oregon-1"),
        it -> it.contains("will never serve it again"));
    assertThat(oldSite.append("log", "forked")).matches(it -> !it.served(), "not served");

    cluster.run("down");
    cluster.run("up");
    for (String region : List.of("oregon", "frankfurt")) {
      assertThat(until("a read", () -> in(region).entries("log"), Reply::served).entries())
          .containsExactly("filled", "shipped", "moved");
    }

    SingleLogRef late = SingleLogRef.of(cluster.client("oregon"), "late");
    until(
        "a secret", () -> late.append("a late secret").exceptionally(_ -> 0).join(), it -> it > 0);
    cluster.run("region leave oregon --heir frankfurt");
    cluster.run("erase SingleLog/late --wait 600 --without-backups");
    assertThat(cluster.filesWith("a late secret")).isEmpty();
  }

  private TestCluster.Outcome promoteOrRestart() {
    TestCluster.Outcome outcome = cluster.attempt("promote oregon --accept-data-loss");
    if (outcome.output().contains("no standby")) {
      cluster.mend();
    }
    return outcome;
  }

  private HttpEntrance in(String region) {
    return cluster.http(region).getFirst();
  }
}
