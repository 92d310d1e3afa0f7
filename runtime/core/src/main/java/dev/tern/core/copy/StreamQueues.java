package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.activation.Activation;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

  private static final long SLICE_NANOS = 1_000_000;

  /** An update that may have to wait. Whoever ends the wait calls {@link #resume}. */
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

  private @Nullable Resumed resumed;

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

  /**
   * Says that a stream's wait has ended. One read may end thousands, so they are served in slices.
   */
  void resume(long stream, Activation copy) {
    if (!isEmpty(stream)) {
      resumed = resumed == null ? new Resumed(copy) : resumed;
      resumed.add(stream);
    }
  }

  /** Ends the waits that have lasted too long. */
  void advanceAll() {
    if (!byStream.isEmpty()) {
      for (long stream : byStream.keySet().toLongArray()) {
        if (resumed == null || !resumed.streams.contains(stream)) {
          advance(stream, _ -> true);
        }
      }
    }
  }

  /** Returns false if it has stopped at an update that was given no turn. */
  private boolean advance(long stream, Predicate<Entry> givesTurn) {
    ArrayDeque<Entry> queue = byStream.get(stream);
    if (queue == null) {
      return true;
    }
    for (Entry head = queue.peek(); head != null; head = queue.peek()) {
      if (!givesTurn.test(head)) {
        return false;
      }
      if (!head.attempt().answered() && !head.step().tryServe()) {
        if (queue.size() == 1 || shard.host().loop().millis() - head.arrivedMs() < LOOKUP_WAIT_MS) {
          return true;
        }
        shard.host().stats().add(HostStats.Event.OUTCOME_READ_GIVEN_UP);
        head.attempt().answer(LOOKUP_GIVEN_UP);
      }
      queue.remove().step().end();
    }
    byStream.remove(stream);
    return true;
  }

  /** The streams that can go on, each in its turn. */
  private final class Resumed {
    final LongLinkedOpenHashSet streams = new LongLinkedOpenHashSet(1);
    private final BacklogShedder shedder = new BacklogShedder(shard.host());
    private final Activation copy;
    private boolean sliceDue;
    private long sliceEndsNanos;
    private boolean anyServed;

    Resumed(Activation copy) {
      this.copy = copy;
    }

    void add(long stream) {
      streams.add(stream);
      planSlice();
    }

    private void planSlice() {
      if (!sliceDue && !streams.isEmpty()) {
        sliceDue = true;
        Runnable slice = copy.pinned(this::serveSome);
        shard.host().chores().addSlice(() -> shard.run(slice));
      }
    }

    private void serveSome() {
      sliceDue = false;
      sliceEndsNanos = shard.host().loop().nanos() + SLICE_NANOS;
      anyServed = false;
      while (!streams.isEmpty()) {
        long stream = streams.removeFirstLong();
        if (!advance(stream, this::givesTurn)) {
          streams.addAndMoveToFirst(stream);
          break;
        }
      }
      planSlice();
    }

    private boolean givesTurn(Entry entry) {
      long nowNanos = shard.host().loop().nanos();
      if (anyServed && nowNanos >= sliceEndsNanos) {
        return false;
      }
      anyServed = true;
      long nowMs = Math.floorDiv(nowNanos, 1_000_000);
      shedder.shedIfLate(entry.attempt(), nowMs - entry.arrivedMs(), nowMs);
      return true;
    }
  }
}
