package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MissingReplicaIT {
  private final TestCluster cluster = new TestCluster(MissingReplicaIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void theStatusNamesAMissingReplicaUntilItIsBack() {
    cluster.run("up --regions 1 --heap-mib 384 --base-port " + ClusterSpec.freeBasePort());
    untilWell();
    String missing = "at virginia/127.0.0.1:" + cluster.local().node("virginia-3").port();

    cluster.run("fault kill virginia-3");

    until(
        "both groups to be named",
        () -> cluster.attempt("status").output(),
        it ->
            it.matches("(?s).*shards-\\d " + missing + ".*")
                && it.contains("directory " + missing));
    TestCluster.Outcome json = cluster.attempt("status --json");
    assertThat(json.exitCode()).isEqualTo(3);
    assertThat(json.output()).contains("TernReplicaMissing");

    cluster.run("fault start virginia-3");
    untilWell();
  }

  private void untilWell() {
    until("all to be well", () -> cluster.attempt("status"), it -> it.exitCode() == 0);
  }
}
