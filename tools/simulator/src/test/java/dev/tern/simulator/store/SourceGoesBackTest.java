package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group restarts after it has given shards to another, perhaps on disks from before (F2). */
final class SourceGoesBackTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itSaysThatTheStoreHasGoneBackOnlyIfBothHoldAShard(boolean onOldDisks) {
    StoreSeedPlan shape =
        new StoreSeedPlan(
            StoreCluster.REPLICAS,
            1,
            false,
            List.of(Limits.SHARDS - 1),
            12_000,
            16 << 20,
            ScrubSettings.DEFAULT.intervalMs(),
            FaultRates.NONE);

    assertThat(StoreSimulation.run(1, new World(1), shape, it -> play(it, onOldDisks)).failure())
        .isNull();
  }

  private static void play(StoreCluster cluster, boolean onOldDisks) {
    cluster.followsTopology = true;
    new StoreEpisodes(cluster).begin();
    cluster.quiet = true;
    while (cluster.machines.size() < 6) {
      cluster.addMachine().start();
    }
    assertThat(
            cluster.world.runUntil(
                () -> cluster.machines.stream().anyMatch(it -> it.openGroups() == 2), 60_000))
        .isTrue();
    List<StoreMachine> source =
        cluster.machines.stream().filter(it -> it.health().containsKey(GROUP)).toList();
    List<SimDisk> old = source.stream().map(it -> it.disk.copy()).toList();
    cluster.world.runForMs(20_000);

    source.forEach(it -> it.halt(false));
    source.forEach(it -> it.memory = new StoreMachine.Pages());
    OldDirectoryTest.putBack(
        source, onOldDisks ? old : source.stream().map(it -> it.disk).toList());
    cluster.world.runForMs(15_000);

    assertThat(cluster.machines).as(cluster.status()).anyMatch(ScriptedStore::leads);
    assertThat(cluster.machines.stream().map(StoreMachine::wentBack).anyMatch(Objects::nonNull))
        .as(cluster.status())
        .isEqualTo(onOldDisks);
  }
}
