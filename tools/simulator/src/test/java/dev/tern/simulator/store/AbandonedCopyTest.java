package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standby is promoted while a follower copies its leader's files (A9004). */
final class AbandonedCopyTest {
  private static final int LOOK_EVERY_MS = 5;

  @Test
  void whatItHadCopiedIsDeleted() {
    StoreSeedPlan shape =
        new StoreSeedPlan(
            StoreCluster.REPLICAS,
            2,
            false,
            List.of(Limits.SHARDS - 1),
            300_000,
            1 << 15,
            ScrubSettings.DEFAULT.intervalMs(),
            new FaultRates(0, 0, 0, 0, 0, 0, 0));

    assertThat(StoreSimulation.run(1, new World(1), shape, AbandonedCopyTest::play).failure())
        .isNull();
  }

  private static void play(StoreCluster cluster) {
    StoreEpisodes episodes = new StoreEpisodes(cluster);
    GuestFeeder feeder = new GuestFeeder(cluster);
    episodes.begin();
    episodes.operator.require("the standby was not filled", feeder::fill, feeder::isFilled);
    feeder.put("large", "x".repeat(100_000));
    feeder.ship();
    StoreMachine follower = awaitCopy(cluster);

    episodes.operator.require("the standby was not promoted", feeder::promote, feeder::isPromoted);
    cluster.world.runForMs(5000);

    assertThat(hasCopy(follower)).isFalse();
  }

  private static StoreMachine awaitCopy(StoreCluster cluster) {
    for (int waitedMs = 0; waitedMs < 60_000; waitedMs += LOOK_EVERY_MS) {
      cluster.world.runForMs(LOOK_EVERY_MS);
      for (StoreMachine machine : cluster.machines) {
        if (hasCopy(machine)) {
          return machine;
        }
      }
    }
    throw new AssertionError("no follower copies");
  }

  private static boolean hasCopy(StoreMachine machine) {
    return machine.disk.files().keySet().stream().anyMatch(it -> it.contains("/copied/"));
  }
}
