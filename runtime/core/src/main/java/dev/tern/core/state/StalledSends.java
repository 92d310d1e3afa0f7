package dev.tern.core.state;

import dev.tern.core.ActorId;
import dev.tern.core.state.Effect.Send;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The receivers that take no letters from an actor for now, and what waits for them. Only the loop
 * changes it, but a sequencer's updates may ask from another thread.
 */
public final class StalledSends {
  private final Map<ActorId, Long> weights = new ConcurrentHashMap<>();
  private long weightBytes;

  public long weightBytes() {
    return weightBytes;
  }

  public void set(ActorId receiver, long bytes) {
    weightBytes += bytes - (weights.put(receiver, bytes) instanceof Long before ? before : 0);
  }

  public void remove(ActorId receiver) {
    weightBytes -= weights.remove(receiver) instanceof Long before ? before : 0;
  }

  /** Whether some effects would add to what waits for these receivers. */
  boolean namedIn(List<Effect> asked) {
    return asked.stream().anyMatch(it -> it instanceof Send sent && weights.containsKey(sent.to()));
  }
}
