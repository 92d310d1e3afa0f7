package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How far each follower's log has come. One that has not been heard from may need anything. */
final class FollowerProgress {
  private final Address self;
  private final Map<Address, Long> lastIndexes = new HashMap<>();

  /** For each follower that has been sent a snapshot, how many entries behind that left it. */
  private final Map<Address, Long> handicaps = new HashMap<>();

  FollowerProgress(Address self) {
    this.self = self;
  }

  void heard(Address follower, long lastIndex) {
    lastIndexes.put(follower, lastIndex);
  }

  /** A follower is fetching the snapshot at an index, while the log has come to another. */
  void fetching(Address follower, long snapshotIndex, long lastIndex) {
    lastIndexes.put(follower, snapshotIndex);
    handicaps.put(follower, lastIndex - snapshotIndex);
  }

  /**
   * The followers that have been sent a snapshot and have hardly lost ground since. Under heavy
   * writing, cutting one off would only have it fetch the next snapshot, and then the next.
   */
  List<Address> recovering(long lastIndex) {
    handicaps
        .entrySet()
        .removeIf(it -> lastIndex - lastIndexes.getOrDefault(it.getKey(), 0L) > 2 * it.getValue());
    return List.copyOf(handicaps.keySet());
  }

  /** Whether some member would be cut off if the log were dropped up to this index. */
  boolean need(long index, Collection<Address> members) {

    return members.stream()
        .anyMatch(member -> !member.equals(self) && lastIndexes.getOrDefault(member, 0L) < index);
  }
}
