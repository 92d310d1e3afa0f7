package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The bench fails a run in which a node exits by itself, and watches for that while it kills. */
@EnabledOnOs(OS.LINUX)
class CrashReportIT {
  @Test
  void onlyANodeThatNobodyMeantToKillCountsAsCrashed() throws IOException, InterruptedException {
    try (TestCluster cluster = new TestCluster(CrashReportIT.class)) {
      cluster.run(
          "up --regions 1 --nodes 3 --heap-mib 256 --base-port " + ClusterSpec.freeBasePort());
      LocalCluster watcher = cluster.local();

      var killing =
          CompletableFuture.runAsync(
              () -> cluster.local().faults().kill(List.of("virginia-1", "virginia-2")));
      while (!killing.isDone()) {
        assertThat(watcher.crashed()).isEmpty();
      }
      killing.join();

      cluster.killFromOutside("virginia-3");
      for (int tries = 0; tries < 200 && watcher.crashed().isEmpty(); tries++) {
        Thread.sleep(Duration.ofMillis(50));
      }
      assertThat(watcher.crashed()).extracting(LocalNode::name).containsExactly("virginia-3");
    }
  }
}
