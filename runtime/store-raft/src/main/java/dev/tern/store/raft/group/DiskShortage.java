package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Whether any member has lately said that its disk has no room to spare. A leader can then take no
 * more of what may wait, since a follower cannot refuse what its leader has logged.
 */
final class DiskShortage {
  private static final int HEEDED_MS = 3000;

  private final ReplicaContext context;
  private @Nullable Address member;
  private long untilMs;

  DiskShortage(ReplicaContext context) {
    this.context = context;
  }

  /** Tells every member, so that the next leader knows too. */
  void announce(Collection<Address> members) {
    for (Address each : members) {
      if (each.equals(context.self())) {
        heard(each);
      } else {
        context.send(each, Kind.SHORT_OF_ROOM, 0, _ -> {});
      }
    }
  }

  void heard(Address from) {
    member = from;
    untilMs = context.nowMs() + HEEDED_MS;
  }

  /** One that is short of room, or null. */
  @Nullable Address member() {
    return member != null && context.nowMs() < untilMs ? member : null;
  }
}
