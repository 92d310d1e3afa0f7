package dev.tern.simulator.store;

import static dev.tern.simulator.store.OldDirectoryTest.assertOneDirectory;
import static dev.tern.simulator.store.OldDirectoryTest.join;
import static dev.tern.simulator.store.OldDirectoryTest.putBack;
import static dev.tern.simulator.store.OldDirectoryTest.ranSecondDirectory;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node grows to three, another region joins, and the first node returns on its first disk. */
final class OldFounderTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsRegionGoesOn(boolean knowsSeeds) {
    ScriptedStore.playOnOneNode(
        (cluster, episodes) -> {
          returnFounderOfGrownRegion(cluster, episodes, knowsSeeds, () -> {});
          assertThat(ranSecondDirectory(cluster)).as(cluster.status()).isEmpty();
        });
  }

  /** Unless its settings name the others, it cannot but run a second directory meanwhile. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ifItIsCutOffTheRegionStopsOnlyIfItHasLed(boolean knowsSeeds) {
    ScriptedStore.playOnOneNode(
        (cluster, episodes) -> {
          StoreMachine founder = cluster.machines.getFirst();
          Runnable cutOff =
              () -> {
                SimLinks.Cut alone = episodes.nemesis.isolate(founder);
                cluster.world.runForMs(20_000);
                assertThat(founder.health().get("directory").phase())
                    .isEqualTo(
                        knowsSeeds ? ReplicaHealth.Phase.ASKING : ReplicaHealth.Phase.LEADING);
                cluster.links.remove(alone);
              };
          returnFounderOfGrownRegion(cluster, episodes, knowsSeeds, cutOff);
          assertThat(ranSecondDirectory(cluster))
              .isEqualTo(knowsSeeds ? List.of() : List.of(founder));
        });
  }

  private static void returnFounderOfGrownRegion(
      StoreCluster cluster, StoreEpisodes episodes, boolean knowsSeeds, Runnable onReturn) {
    cluster.quiet = true;
    cluster.world.runForMs(3_000);
    StoreMachine founder = cluster.machines.getFirst();
    SimDisk copy = founder.disk.copy();
    cluster.addMachine().start();
    cluster.addMachine().start();
    cluster.world.runForMs(30_000);
    join(cluster, episodes, "as");
    cluster.world.runForMs(20_000);

    founder.knowsSeeds = knowsSeeds;
    putBack(List.of(founder), List.of(copy));
    onReturn.run();
    assertOneDirectory(cluster);
  }
}
