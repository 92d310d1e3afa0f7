package dev.tern.core.sequencer;

import dev.tern.core.CallId;
import dev.tern.core.Check;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.LiveState;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stint of ordering beside the loop. The loop adds batches as they come and collects what is
 * done, and the other thread never waits for it. The stint ends when there is nothing left to
 * order, or at a batch about which the loop must decide.
 *
 * <p>The running state is lent to the stint, and the loop must not touch it until the stint has
 * ended. A stint can be abandoned, with its state.
 */
final class OffloadedOrdering {
  /** What the thread hands back, in order. */
  sealed interface Outcome permits BatchExecution, StateCheckpoint, Ended {}

  /** The last outcome. {@code failure} is a fault of the node's, and no verdict on an update. */
  record Ended(@Nullable Throwable failure) implements Outcome {}

  private record Wish(Function<LiveState, StateCheckpoint> take, boolean ends) {}

  /** So much work is kept ready, which outlasts a long turn of the loop. */
  private static final long READY_NANOS = 40_000_000;

  private static final int LEAST_READY_UPDATES = 512;
  private static final int MOST_READY_UPDATES = 128 << 10;
  private static final int MOST_UNCOLLECTED_BYTES = 4 << 20;

  /** A stint remembers the verdicts on all its keys. */
  private static final int MOST_KEYED_BYTES = 8 << 20;

  /** No further update is begun in one step after this. */
  private static final long STEP_NANOS = 20_000_000;

  /** The loop is woken no more often than this, since that costs both threads. */
  private static final long REPORT_NANOS = 2_000_000;

  final Map<CallId, StoredOutcome> decidedKeys;
  private final Loop loop;
  private final LiveState live;
  private final Runnable collect;

  // Both threads use these.
  private final Queue<BatchExecution> ready = new ConcurrentLinkedQueue<>();
  private final Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();
  private final AtomicLong uncollectedBytes = new AtomicLong();
  private volatile @Nullable Wish wish;
  private volatile boolean ending;

  // Only the loop uses these.
  private final ArrayDeque<BatchExecution> uncollected = new ArrayDeque<>();
  private long uncollectedUpdates;
  private long keyedBytes;

  /** {@code collect} runs on the loop whenever there are outcomes to {@link #poll}. */
  OffloadedOrdering(
      Loop loop, LiveState live, Map<CallId, StoredOutcome> decidedKeys, Runnable collect) {
    this.loop = loop;
    this.live = live;
    this.decidedKeys = decidedKeys;
    this.collect = collect;
  }

  void start() {
    live.useOwnScratch();
    if (uncollected.peek() instanceof BatchExecution first && first.retrial) {
      loop.offloadRetrial(this::step);
    } else {
      loop.offloadSteps(this::step);
    }
  }

  boolean wantsMore(long nanosAnUpdate) {
    return !ending
        && keyedBytes < MOST_KEYED_BYTES
        && uncollectedUpdates
            < Math.clamp(READY_NANOS / nanosAnUpdate, LEAST_READY_UPDATES, MOST_READY_UPDATES);
  }

  void add(BatchExecution next) {
    uncollected.add(next);
    uncollectedUpdates += next.batch.count();
    ready.add(next);
  }

  /** Has a checkpoint taken after the batch under way, unless the stint ends first. */
  void requestCheckpoint(Function<LiveState, StateCheckpoint> take, boolean thenEnd) {
    wish = new Wish(take, thenEnd);
  }

  /** Has the stint end after the batch under way. */
  void end() {
    ending = true;
  }

  @Nullable Outcome poll() {
    Outcome next = outcomes.poll();
    if (next instanceof BatchExecution done) {
      Check.that(uncollected.remove() == done, "batches were ordered out of their turn");
      uncollectedUpdates -= done.batch.count();
      uncollectedBytes.addAndGet(-done.verdictBytes());
      keyedBytes += done.batch.hasKeys() ? done.verdictBytes() : 0;
    }
    return next;
  }

  /** Once it has ended, the batches that were never begun, the latest first. */
  Iterable<BatchExecution> unordered() {
    return uncollected.reversed();
  }

  private boolean step() {
    boolean goesOn = false;
    Throwable failure = null;
    try {
      goesOn = work();
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    if (!goesOn) {
      outcomes.add(new Ended(failure));
    }
    loop.execute(collect);
    return goesOn;
  }

  private boolean work() {
    long spentNanos = 0;
    long reportedNanos = 0;
    while (spentNanos < STEP_NANOS) {
      BatchExecution next = ready.peek();
      if (next == null || !next.begun()) {
        if (!grantWish() || ending || next == null || next.batch.awaitsSaveOf(live)) {
          return false;
        }
      }
      spentNanos += next.run(live, loop, STEP_NANOS - spentNanos);
      if (next.finished()) {
        long bytes = uncollectedBytes.addAndGet(next.verdictBytes());
        outcomes.add(ready.remove());
        if (!next.wentThrough() || bytes > MOST_UNCOLLECTED_BYTES) {
          return false;
        }
        if (spentNanos - reportedNanos > REPORT_NANOS) {
          reportedNanos = spentNanos;
          loop.execute(collect);
        }
      }
    }
    return true;
  }

  /** Takes a checkpoint if one is asked for, and returns whether ordering may go on. */
  private boolean grantWish() {
    if (!(wish instanceof Wish asked)) {
      return true;
    }
    wish = null;
    StateCheckpoint taken = asked.take().apply(live);
    outcomes.add(taken);
    return !asked.ends() && taken.state() != null && !taken.hasEffects();
  }
}
