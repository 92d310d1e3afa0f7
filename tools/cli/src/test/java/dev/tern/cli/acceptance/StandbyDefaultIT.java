package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.tern.lanternfall.Player;
import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalCluster;
import dev.tern.local.MachineResources;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Clusters of two regions, which have no standbys, grow to three. */
class StandbyDefaultIT {
  private final TestCluster cluster = new TestCluster(StandbyDefaultIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void aRegionCanBePromotedThoughNobodyAskedForStandbys() {
    growToThree(Map.of("store.memory_mib", 64));
    HttpEntrance oregon = cluster.http("oregon").getFirst();
    until(
        "a marked append",
        () -> oregon.update("SingleLog/log/appendSurviving", "bought"),
        Reply::served);

    cluster.run("fault kill oregon-1");
    cluster.run("promote oregon --accept-data-loss");

    HttpEntrance frankfurt = cluster.http("frankfurt").getFirst();
    assertThat(until("a read", () -> frankfurt.entries("log"), Reply::served).entries())
        .contains("bought");
  }

  @Test
  void theRegionThatHoldsTheOthersStandbysLeavesOnceTheyAnswer() {
    growToThree(Map.of("store.memory_mib", 64));

    cluster.run("fault cut frankfurt");
    until(
        "the cut to show",
        () -> cluster.attempt("status").output(),
        it -> it.contains("Partition"));
    CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS).execute(cluster.local().links()::heal);

    assertTimeoutPreemptively(Duration.ofMinutes(4), () -> cluster.run("region leave virginia"));

    until(
        "the new standby",
        () -> cluster.attempt("status").output(),
        it -> it.contains("oregon has its standby in frankfurt"));
  }

  @Test
  void withoutRoomTheClusterIsNotWellUntilItsOperatorChooses() {
    growToThree(Map.of("store.memory_mib", (int) MachineResources.here().memoryMib()));

    until(
        "the lack of room",
        () -> cluster.attempt("status").output(),
        it -> it.contains("MiB of memory. Make room") && !it.contains("All is well"));
    cluster.run("standby off");

    awaitWellWithoutStandbys();
  }

  @Test
  void aClusterWhoseConfigurationDeclinesThemGetsNone() {
    growToThree(Map.of("store.memory_mib", 64, "standby.at_founding", false));

    awaitWellWithoutStandbys();
  }

  private void awaitWellWithoutStandbys() {
    until(
        "all to be well",
        () -> cluster.attempt("status").output(),
        it -> it.contains("All is well") && it.contains("No region has a standby"));
  }

  private void growToThree(Map<String, Object> settings) {
    ClusterSpec spec =
        ClusterSpec.builder()
            .regions(2, 1, 1, 384)
            .basePort(ClusterSpec.freeBasePort())
            .apps(List.of(ClusterSpec.appOf(Player.class)))
            .settings(settings)
            .build();
    LocalCluster.create(cluster.dir(), spec).up();
    cluster.run("region join frankfurt");
  }
}
