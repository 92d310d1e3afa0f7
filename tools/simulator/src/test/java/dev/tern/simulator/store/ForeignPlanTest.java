package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static dev.tern.simulator.store.ScriptedStore.play;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.store.raft.identity.StampedNetwork;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.PlacementPlan;
import dev.tern.store.raft.wire.StoreMessage.Layout;
import dev.tern.testkit.world.SimProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every region has a group 0, so another region's plan for it can be taken for this one's. */
final class ForeignPlanTest {
  @Test
  void aReplicaWithNoLeaderIsNotGivenUpForNodesOfAnotherRegion() {
    play(
        (cluster, episodes) -> {
          StoreMachine alone = cluster.machines.getFirst();
          cluster.machines.stream().skip(1).forEach(machine -> machine.halt(false));
          cluster.world.runForMs(5_000);
          Address far = new Address("us", "us-1", 7000, alone.self.address().endpoint());
          PlacementPlan plan =
              new PlacementPlan(
                  new GroupView(0, 9, far, List.of(far), 900), true, List.of(far), null);
          SimProcess planner = new SimProcess(cluster.world, "us", "us-1", SimProcess.Role.NODE);
          Loop loop = planner.newLoop();
          Network network =
              new StampedNetwork(cluster.internet.bind(planner, far), alone::store, _ -> {});

          for (int round = 0; round < 10; round++) {
            loop.execute(
                () -> network.peer(alone.self.address()).send(new Layout(1, List.of(plan))));
            cluster.world.runForMs(1_000);
          }

          assertThat(alone.health()).containsKey(GROUP);
          cluster.machines.forEach(StoreMachine::start);
          episodes.operator.heal();
        });
  }
}
