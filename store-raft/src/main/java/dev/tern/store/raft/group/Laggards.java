package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** How far each follower's log has come. One that has not been heard from may need anything. */
final class Laggards {
  private final Address self;
  private final Map<Address, Long> lastIndexes = new HashMap<>();

  Laggards(Address self) {
    this.self = self;
  }

  void heard(Address follower, long lastIndex) {
    lastIndexes.put(follower, lastIndex);
  }

  /** Whether some member would be cut off if the log were dropped up to this index. */
  boolean need(long index, Collection<Address> members) {
    lastIndexes.keySet().retainAll(members);
    return members.stream()
        .anyMatch(member -> !member.equals(self) && lastIndexes.getOrDefault(member, 0L) < index);
  }
}
