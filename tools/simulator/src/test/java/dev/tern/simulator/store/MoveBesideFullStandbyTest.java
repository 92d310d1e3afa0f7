package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.World;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Shards move to a new group, for which the standby has no room, so only the spare takes them. */
final class MoveBesideFullStandbyTest {
  @Test
  void aPromotionKeepsThem() {
    assertThat(failureOf(true)).isNull();
  }

  @Test
  void theStandbyAloneStillHasWhatTheyHeldBefore() {
    assertThat(failureOf(false)).isNull();
  }

  private static @Nullable Throwable failureOf(boolean promoted) {
    StoreSeedPlan shape =
        new StoreSeedPlan(
            StoreCluster.REPLICAS,
            1,
            true,
            List.of(Limits.SHARDS - 1),
            12_000,
            16 << 20,
            ScrubSettings.DEFAULT.intervalMs(),
            FaultRates.NONE);
    return StoreSimulation.run(1, new World(1), shape, cluster -> play(cluster, promoted))
        .failure();
  }

  private static void play(StoreCluster cluster, boolean promoted) {
    cluster.followsTopology = true;
    StoreEpisodes episodes = new StoreEpisodes(cluster);
    episodes.begin();
    StoreStandby holders = new StoreStandby(cluster, episodes.operator, 6, () -> true);
    holders.turnOn();
    long beforeNanos = cluster.world.nanos();
    while (cluster.machines.size() < 6) {
      cluster.addMachine().start();
    }
    assertThat(
            cluster.world.runUntil(
                () -> cluster.machines.stream().anyMatch(it -> it.openGroups() == 2), 60_000))
        .isTrue();
    StoreMachine full =
        holders.standby.machines.stream()
            .filter(it -> List.copyOf(it.health().keySet()).equals(List.of(GroupView.nameOf(1))))
            .toList()
            .getFirst();
    for (int i = 0; i < 60; i++) {
      full.ask(StoreNode::giveWay);
      cluster.world.runForMs(250);
    }
    if (promoted) {
      holders.promote();
      long sinceNanos = cluster.world.nanos();
      episodes.operator.require(
          "the promoted store confirmed nothing", () -> {}, () -> cluster.hasConfirmed(sinceNanos));
      DisksLeft.requireWritesBy(cluster, cluster.world.nanos());
    } else {
      DisksLeft.requireWritesBy(cluster, holders.standby.machines, beforeNanos);
    }
  }
}
