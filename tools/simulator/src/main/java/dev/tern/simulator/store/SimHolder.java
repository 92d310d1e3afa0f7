package dev.tern.simulator.store;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.wire.GuestId;
import java.util.ArrayList;
import java.util.List;

/** The machines on which another region keeps a guest store of the region under test. */
final class SimHolder {
  final String region;
  final List<StoreMachine> machines = new ArrayList<>();

  SimHolder(StoreCluster cluster, String region, int nodes) {
    this.region = region;
    for (int number = 1; number <= nodes; number++) {
      // The name tells the store that it is a guest, and since which revision of the plan.
      String name = new GuestId(region.charAt(0), 1, 1).founderName(number);
      Address address = new Address(StoreCluster.REGION, name, 7000, 0);
      machines.add(
          new StoreMachine(
              cluster,
              new StoreSettings.Node(name, "zone-" + number, address),
              cluster.shape.groups()));
      machines.getLast().guestOf = this;
    }
  }

  void found(StoreOperator operator) {
    machines.forEach(StoreMachine::start);
    operator.require(
        "the guest store in " + region + " was not founded",
        () -> machines.getFirst().ask(node -> node.identity().found()),
        () -> machines.stream().allMatch(StoreMachine::isReady));
  }

  StoreSettings settingsOf(StoreMachine machine) {
    return StoreSettings.defaults(
        machine.self,
        machines.stream().map(it -> it.self).toList(),
        machine.groups,
        List.of(StoreCluster.node(region, 1).address()),
        1 << 30);
  }

  /** Its entry, with these machines for its seeds. */
  Topology.Region entryIn(Topology topology) {
    return SimStandbyLoop.entryOf(topology, region)
        .withSeeds(
            machines.stream().map(it -> new Address(region, it.self.name(), 7000, 0)).toList());
  }
}
