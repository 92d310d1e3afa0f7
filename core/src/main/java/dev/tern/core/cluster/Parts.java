package dev.tern.core.cluster;

import dev.tern.core.directory.Directory;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.store.Store;

/** The ports and parts that {@link Membership} shares with its {@link Attendance}. */
record Parts(
    Loop loop,
    Network network,
    Store store,
    Directory directory,
    MembershipSettings settings,
    Member self,
    Chart chart,
    Clearance clearance,
    Abroad abroad) {}
