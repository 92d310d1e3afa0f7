package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;

/**
 * Serves each stream's updates in the order of their arrival, although some must wait for the store
 * to say whether they are repeats. One stream's wait holds up no other.
 */
final class StreamQueues {
  static final Answer LOOKUP_GIVEN_UP =
      new Answer.Refused(
          Answer.Cause.STORE_UNAVAILABLE,
          "the region's store must say whether this call is a repeat, and is not answering; try again shortly");

  /** Then an update is refused, so that a store that is away stops none of those behind it. */
  private static final int LOOKUP_WAIT_MS = 500;

  /** An update that may have to wait. Whoever ends the wait calls {@link #advance(long)}. */
  interface Step {
    /** Serves the update and returns true, or returns false if it must wait. */
    boolean tryServe();

    /** Runs once, when the update leaves its queue, served or not. */
    default void end() {}
  }

  private record Entry(CallAttempt attempt, Step step, long arrivedMs) {}

  private final Shard shard;
  private final Long2ObjectLinkedOpenHashMap<ArrayDeque<Entry>> byStream =
      new Long2ObjectLinkedOpenHashMap<>(1);

  StreamQueues(Shard shard) {
    this.shard = shard;
  }

  boolean isEmpty() {
    return byStream.isEmpty();
  }

  boolean isEmpty(long stream) {
    return byStream.isEmpty() || !byStream.containsKey(stream);
  }

  void add(long stream, CallAttempt attempt, Step step) {
    if (isEmpty(stream) && step.tryServe()) {
      step.end();
      return;
    }
    shard.host().stats().add(HostStats.Event.UPDATE_AWAITED_TURN);
    byStream
        .computeIfAbsent(stream, _ -> new ArrayDeque<>())
        .add(new Entry(attempt, step, shard.host().loop().millis()));
  }

  /** Ends the waits that have lasted too long. */
  void advanceAll() {
    if (!byStream.isEmpty()) {
      for (long stream : byStream.keySet().toLongArray()) {
        advance(stream);
      }
    }
  }

  void advance(long stream) {
    ArrayDeque<Entry> queue = byStream.get(stream);
    if (queue == null) {
      return;
    }
    for (Entry head = queue.peek(); head != null; head = queue.peek()) {
      if (!head.attempt().answered() && !head.step().tryServe()) {
        if (queue.size() == 1 || shard.host().loop().millis() - head.arrivedMs() < LOOKUP_WAIT_MS) {
          return;
        }
        shard.host().stats().add(HostStats.Event.OUTCOME_READ_GIVEN_UP);
        head.attempt().answer(LOOKUP_GIVEN_UP);
      }
      queue.remove().step().end();
    }
    byStream.remove(stream);
  }
}
