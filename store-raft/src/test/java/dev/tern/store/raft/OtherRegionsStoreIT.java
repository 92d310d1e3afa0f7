package dev.tern.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.store.raft.StoreSettings.Node;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An address that a region takes for one of its own store nodes leads to another region's. */
class OtherRegionsStoreIT {
  @TempDir Path folder;

  @Test
  @ExpectedToFail("S1")
  void aStoreServesNoHostOfAnotherRegion() {
    try (Rig rig = new Rig(folder)) {
      Node east = rig.nodes("east", 1).getFirst();
      Node west = rig.nodes("west", 1).getFirst();
      List<Address> directory = Rig.addresses(List.of(east, west));
      for (Node node : List.of(east, west)) {
        rig.start(StoreSettings.defaults(node, List.of(node), 1, directory, Rig.MEMORY_BYTES));
      }
      rig.awaitReady();
      Address misnamed = new Address("west", east.address().host(), east.address().port(), 0);
      Rig.Caller ofWest =
          rig.callerOf(
              rig.store(west).identity().store(), List.of(west, new Node("stray", "", misnamed)));
      rig.stop(west);

      Result<Long> fence = ofWest.attempt((adapters, done) -> adapters.store().fence(5, 1, done));

      assertThat(fence).as("a fence while west's store is down").isInstanceOf(Result.Failed.class);
    }
  }
}
