package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a replica shows to other threads. Its listeners are told of each change. */
record ReplicaView(
    @Nullable Address leader, boolean leads, boolean caughtUp, List<Address> members) {
  static final ReplicaView CLOSED = new ReplicaView(null, false, false, List.of());
}
