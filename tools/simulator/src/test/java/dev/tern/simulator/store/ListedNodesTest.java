package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static dev.tern.simulator.store.ScriptedStore.leaderFirst;
import static dev.tern.simulator.store.ScriptedStore.play;
import static dev.tern.simulator.store.ScriptedStore.startWithAllListed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group that has restarted hears from all of {@code store.seeds}. One that runs holds none up.
 */
final class ListedNodesTest {
  @Test
  void membersThatLoseTheirLeaderWhileCatchingUpDoNotWaitForASpareThatRuns() {
    play(
        (cluster, episodes) -> {
          List<StoreMachine> three = leaderFirst(cluster);
          StoreMachine sound = three.getFirst();
          three.getLast().halt(false);
          cluster.world.runForMs(4_000);
          three.get(1).halt(false);
          three.get(1).disk = new SimDisk();
          cluster.world.runForMs(5_000);
          long end = sound.logEnd(GROUP);
          cluster.addMachine();
          cluster.machines.forEach(machine -> startWithAllListed(cluster, machine));
          assertThat(cluster.world.runUntil(() -> sound.logEnd(GROUP) > end, 30_000)).isTrue();

          // It has just been elected. The others learn of that, but get none of its entries.
          SimLinks.Cut deaf = (_, to) -> to.name().equals(sound.self.name());
          cluster.links.add(deaf);
          cluster.world.runForMs(300);
          sound.halt(false);
          cluster.links.remove(deaf);
          cluster.world.runForMs(5_000);
          startWithAllListed(cluster, sound);

          episodes.operator.heal();
        });
  }

  /** The node that nobody lists came first, and is in the dead member's zone. */
  @Test
  void aDeadMemberIsReplacedByAListedSpareThoughAnUnlistedNodeRuns() {
    play(
        (cluster, episodes) -> {
          cluster.tellsSeeds = false;
          List<StoreMachine> three = List.copyOf(cluster.machines);
          StoreMachine dead = three.getFirst();
          dead.halt(false);
          cluster.addMachine().start();
          cluster.world.runForMs(25_000);

          StoreMachine spare = cluster.addMachine();
          spare.start();
          List<Address> listed =
              Stream.concat(three.stream(), Stream.of(spare)).map(it -> it.self.address()).toList();
          three.forEach(machine -> machine.ask(node -> node.identity().nameSeeds(listed)));
          cluster.world.runForMs(40_000);

          assertThat(spare.health()).as("the group and the directory").hasSize(2);
          assertThat(spare.health().values()).allMatch(ReplicaHealth::serves);
          cluster.tellsSeeds = true;
          cluster.retire(dead);
          episodes.operator.heal();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeadSpareIsNamedAndMayBeDeclaredGoneOrTakenOffTheList(boolean declared) {
    play(
        (cluster, episodes) -> {
          List<StoreMachine> three = leaderFirst(cluster);
          three.forEach(machine -> machine.halt(true));
          StoreMachine dead = cluster.addMachine();
          three.forEach(machine -> startWithAllListed(cluster, machine));
          cluster.world.runForMs(20_000);
          assertThat(three.getFirst().health().get(GROUP).detail())
              .contains(dead.self.name(), "store.seeds");

          cluster.tellsSeeds = !declared;
          cluster.retire(dead);
          episodes.operator.heal(declared ? () -> episodes.operator.declareGone(dead) : () -> {});
        });
  }
}
