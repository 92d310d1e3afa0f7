package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.core.directory.Topology;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import java.util.Optional;

/** Which region a store is of, and the last topology that its coordinators saved. */
public record StoredRegion(Topology.Region region, Topology topology) {
  /** Empty if the store does not show that its region ever joined. */
  public static Optional<StoredRegion> of(StoppedStore store) {
    CoordinatorRecord charter =
        StoppedStore.valueIn(store.entries(Store.SYSTEM_SHARD), SystemShard.CHARTER_KEY)
            .map(value -> CoordinatorRecord.read(new Input(value)))
            .orElse(CoordinatorRecord.BLANK);
    return Optional.ofNullable(TopologyUpdater.entryOf(charter.topology(), charter.token()))
        .map(region -> new StoredRegion(region, charter.topology()));
  }
}
