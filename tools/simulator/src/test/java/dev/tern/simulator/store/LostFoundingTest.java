package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The founder loses its disk before anybody has heard of its store, and founds another. */
final class LostFoundingTest {
  private static final String REPLACED = "store: an operator replaced a refused disk";

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void theDiskOfTheLostFoundingIsRefusedAndAloneReplaced(long seed) {
    run(
        seed,
        cluster -> {
          StoreEpisodes episodes = new StoreEpisodes(cluster);
          List<SimDisk> lost = foundTwice(cluster, episodes.operator);
          StoreIdentity present = episodes.operator.presentStore();

          episodes.rollBackOne(victim -> victim.disk = lost.getFirst());

          assertThat(cluster.shelf).containsExactly(lost.getFirst());
          assertThat(cluster.machines).extracting(StoreMachine::store).containsOnly(present);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aRefusedDiskOfThePresentStoreGetsNoHelp(long seed) {
    run(
        seed,
        cluster -> {
          StoreOperator operator = new StoreEpisodes(cluster).operator;
          foundTwice(cluster, operator);
          StoreIdentity present = operator.presentStore();
          StoreMachine refusing = cluster.machines.getLast();
          refusing.groups *= 2;
          refusing.crash(false, 0);

          assertThat(operator.heals(5_000, () -> operator.replaceRefusedDisksOutside(present)))
              .isFalse();

          assertThat(refusing.takeRefusal()).isTrue();
          assertThat(cluster.world.counters()).doesNotContainKey(REPLACED);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void twoDisksFromTheLostFoundingDoNotServe(long seed) {
    run(
        seed,
        cluster -> {
          StoreOperator operator = new StoreEpisodes(cluster).operator;
          List<SimDisk> lost = foundTwice(cluster, operator);
          cluster.machines.forEach(it -> it.halt(false));
          List<StoreMachine> old = cluster.machines.subList(0, 2);
          for (int at = 0; at < old.size(); at++) {
            old.get(at).disk = lost.get(at);
            old.get(at).start();
          }
          cluster.world.runForMs(20_000);
          assertThat(old).noneMatch(StoreMachine::isReady);

          cluster.machines.getLast().start();
          cluster.world.runForMs(20_000);
          assertThat(old).noneMatch(StoreMachine::isReady);
        });
  }

  /** Returns the disks as they were just after the first founding. */
  private static List<SimDisk> foundTwice(StoreCluster cluster, StoreOperator operator) {
    cluster.configureRegion();
    cluster.machines.forEach(StoreMachine::start);
    StoreMachine founder = cluster.machines.getFirst();
    Runnable init = () -> founder.ask(node -> node.identity().found());
    cluster.world.runForMs(500);
    init.run();
    assertThat(cluster.world.runUntil(() -> founder.store() != null, 1_000)).isTrue();
    founder.halt(false);
    List<SimDisk> lost = cluster.machines.stream().map(it -> it.disk.copy()).toList();
    founder.disk = new SimDisk();
    founder.start();
    operator.heal(init);
    return lost;
  }

  private static void run(long seed, Consumer<StoreCluster> script) {
    StoreSeedPlan shape =
        new StoreSeedPlan(
            3,
            1,
            false,
            List.of(0, 1),
            12_000,
            1 << 20,
            ScrubSettings.DEFAULT.intervalMs(),
            FaultRates.NONE);
    assertThat(StoreSimulation.run(seed, new World(seed), shape, script).failure()).isNull();
  }
}
