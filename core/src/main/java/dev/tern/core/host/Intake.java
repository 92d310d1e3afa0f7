package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Stats;
import java.util.ArrayDeque;

/**
 * Where calls wait when they come faster than the loop can run them. Left in the sockets, they
 * would age unseen, with heartbeats and the store's replies stuck behind them.
 *
 * <p>Calls run as they are read until they have had one slice of the turn. The rest queue here, and
 * get a slice in each later turn. A burst only waits. Once the wait is so long that callers are
 * about to give up, the host sheds: it refuses whatever it cannot start promptly, until the queue
 * has emptied. The queue's size is bounded by the budget for unanswered attempts.
 */
final class Intake {
  private static final long MS = 1_000_000;
  private static final long SLICE_NANOS = 5 * MS;
  private static final long SHED_FROM_NANOS = 750 * MS;

  /** Short, so that a call that gets through at its third retry is still of use to its caller. */
  private static final long WAIT_WHILE_SHEDDING_NANOS = 50 * MS;

  /** A longer stretch is taken for a pause of the process, which says nothing about the load. */
  private static final long LONGEST_STRETCH_NANOS = 100 * MS;

  static final Answer SHED =
      new Answer.Refused(Answer.Cause.OVERLOADED, "this host is overloaded; slow down");

  private record Waiting(Attempt attempt, Runnable start, long sinceNanos) {}

  private final Loop loop;
  private final Stats stats;
  private final ArrayDeque<Waiting> queue = new ArrayDeque<>();
  private boolean inTurn;
  private long turnBeganNanos;
  private boolean shedding;

  /** How long the queue has lately taken to move up by one, the loop's other work included. */
  private long nanosACall;

  /** The clock that waits are measured by. It leaves out pauses. */
  private long unpausedNanos;

  private long lastReadingNanos;

  Intake(Loop loop, Stats stats) {
    this.loop = loop;
    this.stats = stats;
  }

  /** Whether a call that was just read would only be shed later, which costs more. */
  boolean turnsAway() {
    boolean hopeless = shedding && queue.size() * nanosACall > WAIT_WHILE_SHEDDING_NANOS * 3 / 4;
    if (hopeless) {
      stats.add(Stats.Event.CALL_SHED);
    }
    return hopeless;
  }

  /** Whether a call that was just read may start at once. If not, it must be {@link #defer}red. */
  boolean hasRoom() {
    if (!queue.isEmpty()) {
      return false;
    }
    long nowNanos = loop.nanos();
    if (!inTurn) {
      inTurn = true;
      turnBeganNanos = nowNanos;
      loop.execute(() -> inTurn = false);
    }
    return nowNanos - turnBeganNanos < SLICE_NANOS;
  }

  /** Starts an open attempt after those before it, or refuses it. */
  void defer(Attempt attempt, Runnable start) {
    stats.add(Stats.Event.CALL_DEFERRED);
    if (queue.isEmpty()) {
      lastReadingNanos = loop.nanos();
      loop.schedule(0, this::runSlice);
    }
    queue.add(new Waiting(attempt, start, unpausedNanos));
  }

  private void runSlice() {
    long beganNanos = unpausedNanos;
    int started = 0;
    // Calls get two thirds of the loop at least, or a sequencer that catches up would starve them.
    long sliceNanos = Math.clamp(2 * advanceClock(), SLICE_NANOS, LONGEST_STRETCH_NANOS);
    long endNanos = unpausedNanos + sliceNanos;
    try {
      while (!queue.isEmpty() && unpausedNanos < endNanos) {
        started += startOrShed(queue.remove()) ? 1 : 0;
      }
    } finally {
      nanosACall += ((unpausedNanos - beganNanos) / Math.max(1, started) - nanosACall) / 4;
      if (queue.isEmpty()) {
        shedding = false;
      } else {
        loop.schedule(0, this::runSlice);
      }
    }
  }

  /** Returns whether the call was started. */
  private boolean startOrShed(Waiting next) {
    long waitedNanos = unpausedNanos - next.sinceNanos();
    shedding |= waitedNanos > SHED_FROM_NANOS;
    if (shedding && waitedNanos > WAIT_WHILE_SHEDDING_NANOS) {
      stats.add(Stats.Event.CALL_SHED);
      next.attempt().answer(SHED);
      return false;
    }
    next.start().run();
    advanceClock();
    return true;
  }

  private long advanceClock() {
    long nowNanos = loop.nanos();
    long stretchNanos = Math.min(nowNanos - lastReadingNanos, LONGEST_STRETCH_NANOS);
    lastReadingNanos = nowNanos;
    unpausedNanos += stretchNanos;
    return stretchNanos;
  }
}
