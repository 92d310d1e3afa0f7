package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static dev.tern.simulator.store.ScriptedStore.play;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.StoreNode;
import org.junit.jupiter.api.Test;

/** A node that leaves a group and joins it again, though some disk remembers what it once held. */
final class RejoinedMemberTest {
  @Test
  void whatItHeldBeforeItLeftDoesNotMakeItASecondBadDisk() {
    play(
        (cluster, episodes) -> {
          StoreMachine old = cluster.machines.get(1);
          cluster.world.runForMs(3_000);
          SimDisk copy = old.disk.copy();
          leaveAndRejoinEmpty(cluster, episodes);

          cluster.machines.forEach(machine -> machine.halt(true));
          old.disk = copy;
          cluster.machines.forEach(StoreMachine::start);

          episodes.operator.heal();
        });
  }

  @Test
  void whatItHasHeldSinceStillShowsThatItsDiskWentBack() {
    play(
        (cluster, episodes) -> {
          StoreMachine rejoined = leaveAndRejoinEmpty(cluster, episodes);
          SimDisk copy = rejoined.disk.copy();
          rejoined.start();
          episodes.operator.heal();
          cluster.world.runForMs(3_000);

          cluster.machines.forEach(machine -> machine.halt(true));
          rejoined.disk = copy;
          cluster.machines.get(1).disk = new SimDisk();
          cluster.machines.forEach(StoreMachine::start);

          assertWaitsForAnOperator(cluster, rejoined);
        });
  }

  @Test
  void itCountsAsEmptiedIfNoDiskKnowsThatItLeft() {
    play(
        (cluster, episodes) -> {
          StoreMachine old = cluster.machines.get(1);
          cluster.world.runForMs(3_000);
          SimDisk copy = old.disk.copy();
          leaveAndRejoinEmpty(cluster, episodes);

          cluster.machines.forEach(machine -> machine.halt(true));
          old.disk = copy;
          cluster.machines.subList(2, 4).forEach(machine -> machine.disk = new SimDisk());
          cluster.machines.forEach(StoreMachine::start);

          assertWaitsForAnOperator(cluster, old);
        });
  }

  private static void assertWaitsForAnOperator(StoreCluster cluster, StoreMachine member) {
    cluster.world.runForMs(20_000);
    assertThat(member.health().get(GROUP).detail()).contains("tern backup --stopped");
  }

  /** The first machine is a member again when this returns, but is down and has no entry. */
  private static StoreMachine leaveAndRejoinEmpty(StoreCluster cluster, StoreEpisodes episodes) {
    StoreMachine first = cluster.machines.getFirst();
    StoreMachine standIn = cluster.addMachine();
    standIn.start();
    drain(first, episodes);
    first.crash(false, 0);
    episodes.operator.heal();

    cluster.onDelicateStep =
        _ -> {
          if (first.health().containsKey(GROUP) && first.logEnd(GROUP) == 0) {
            cluster.world.after(0, () -> first.halt(true));
          }
        };
    standIn.ask(StoreNode::drain);
    assertThat(cluster.world.runUntil(() -> first.status().endsWith("is down"), 60_000)).isTrue();
    cluster.onDelicateStep = _ -> {};
    cluster.world.runForMs(3_000);
    assertThat(first.disk.files()).containsKey("/store/" + GROUP + "/newcomer");
    return first;
  }

  private static void drain(StoreMachine machine, StoreEpisodes episodes) {
    boolean[] drained = {false};
    machine.ask(node -> node.drain().thenRun(() -> drained[0] = true));
    episodes.operator.require(machine + " was not drained", () -> {}, () -> drained[0]);
  }
}
