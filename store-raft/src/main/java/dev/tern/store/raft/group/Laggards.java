package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import java.util.HashMap;
import java.util.Map;

/**
 * How far each follower that still answers has come. Under heavy writing, a follower that is sent a
 * snapshot would find the log cut past it by the time it had arrived, and so never catch up.
 */
final class Laggards {
  private record Heard(long lastIndex, long atMs) {}

  private final Map<Address, Heard> followers = new HashMap<>();
  private final long silentAfterMs;

  /** A follower that is installing a snapshot, or has a slow disk, still answers heartbeats. */
  Laggards(long silentAfterMs) {
    this.silentAfterMs = silentAfterMs;
  }

  void heard(Address follower, long lastIndex, long nowMs) {
    followers.put(follower, new Heard(lastIndex, nowMs));
  }

  /** Whether some follower would be cut off if the log were dropped up to this index. */
  boolean need(long index, long nowMs) {
    followers.values().removeIf(it -> nowMs - it.atMs() > silentAfterMs);
    return followers.values().stream().anyMatch(it -> it.lastIndex() < index);
  }
}
