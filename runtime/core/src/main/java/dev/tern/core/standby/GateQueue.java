package dev.tern.core.standby;

import dev.tern.core.budget.ByteBudget;
import dev.tern.core.store.LogVector;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The outputs that wait at a {@link StandbyGate} for one kind of condition, oldest first. */
final class GateQueue {
  /**
   * @param lasts whether it is kept beyond the longest wait
   */
  record Held(
      LogVector needs,
      long sinceMs,
      int bytes,
      Runnable output,
      Runnable dropped,
      BooleanSupplier lasts) {}

  private final ByteBudget budget;
  private final Predicate<LogVector> met;
  private final ArrayDeque<Held> recent = new ArrayDeque<>();

  /** Those that have outlasted the longest wait. */
  private final ArrayDeque<Held> overdue = new ArrayDeque<>();

  private long dropped;

  GateQueue(ByteBudget budget, Predicate<LogVector> met) {
    this.budget = budget;
    this.met = met;
  }

  void add(Held it) {
    recent.add(it);
    budget.take(it.bytes());
  }

  boolean isEmpty() {
    return recent.isEmpty() && overdue.isEmpty();
  }

  /** How long the oldest has waited, up to the longest wait; or 0 if there is none. */
  long waitedMs(long nowMs) {
    if (!overdue.isEmpty()) {
      return StandbyGate.LONGEST_WAIT_MS;
    }
    return recent.peek() instanceof Held oldest ? nowMs - oldest.sinceMs() : 0;
  }

  /** The needs of the first in line if they are not stored, unless {@code other} is older. */
  LogVector oldestUnstored(LogVector stored, LogVector other) {
    Held first = overdue.isEmpty() ? recent.peek() : overdue.peek();
    return first != null && !stored.reaches(first.needs()) && other.reaches(first.needs())
        ? first.needs()
        : other;
  }

  /** A running count. */
  long dropped() {
    return dropped;
  }

  /** Drops what has waited too long, and runs what may leave. */
  void release(long nowMs) {
    while (!recent.isEmpty() && nowMs - recent.element().sinceMs() > StandbyGate.LONGEST_WAIT_MS) {
      keepOrDrop(recent.remove());
    }
    release(overdue);
    release(recent);
  }

  /** Drops the overdue ones that last no longer. */
  void sweep() {
    for (int left = overdue.size(); left > 0; left--) {
      keepOrDrop(overdue.remove());
    }
  }

  private void keepOrDrop(Held it) {
    if (it.lasts().getAsBoolean()) {
      overdue.add(it);
    } else {
      dropped++;
      budget.take(-it.bytes());
      it.dropped().run();
    }
  }

  private void release(ArrayDeque<Held> queue) {
    while (!queue.isEmpty() && met.test(queue.element().needs())) {
      Held first = queue.remove();
      budget.take(-first.bytes());
      first.output().run();
    }
  }
}
