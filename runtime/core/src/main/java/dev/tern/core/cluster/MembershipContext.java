package dev.tern.core.cluster;

import dev.tern.core.directory.Directory;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.Store;

/** The ports and parts that {@link Membership} shares with its {@link MembershipAgent}. */
record MembershipContext(
    Loop loop,
    Network network,
    Store store,
    Directory directory,
    MembershipSettings settings,
    Member self,
    ClusterView chart,
    LeaseBarrier clearance,
    RemoteRegions abroad,
    RegionClock regionClock,
    WatcherDelays watcherDelays,
    DirectoryCheckPoll directoryCheck) {
  /** How many promotions lie behind this host's store. */
  int siteTerm() {
    return store.shipping() instanceof Shipping it ? it.siteTerm() : 0;
  }
}
