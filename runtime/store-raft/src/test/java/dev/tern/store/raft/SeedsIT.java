package dev.tern.store.raft;

import dev.tern.core.port.Address;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeedsIT {
  @TempDir Path folder;

  @Test
  void aGroupThatRestartsKnowsItsMembersUnderOtherNames() {
    try (Rig rig = new Rig(folder)) {
      List<Node> nodes = rig.nodes("east", 3);
      List<Address> own = Rig.addresses(nodes);
      List<Address> aliases =
          own.stream().map(it -> new Address(it.region(), "localhost", it.port(), 0)).toList();
      for (Node node : nodes) {
        rig.start(StoreSettings.defaults(node, nodes, 1, own, Rig.MEMORY_BYTES));
      }
      rig.awaitReady();
      nodes.forEach(rig::stop);

      for (Node node : nodes) {
        rig.start(StoreSettings.defaults(node, nodes, 1, own, Rig.MEMORY_BYTES).withSeeds(aliases));
      }

      rig.awaitReady();
    }
  }
}
