package dev.tern.transport;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Future;

/**
 * Lets a sleeping loop oversleep its timers a little, except for those that are exact. A busy loop
 * is soon woken by a message, and runs them in that turn, which saves a wake-up for each.
 */
final class TimerSlack {
  static final long SLACK_NANOS = 2_000_000;

  /** A timer of this length or more is a timeout or a chore, and need not be exact. */
  static final long LOOSE_FROM_NANOS = 10_000_000;

  private record Exact(long dueNanos, Future<?> timer) {}

  private final Queue<Exact> exact = new PriorityQueue<>(Comparator.comparingLong(Exact::dueNanos));

  void keepExact(long dueNanos, Future<?> timer) {
    forgetEnded();
    exact.add(new Exact(dueNanos, timer));
  }

  /**
   * How much longer the loop may sleep than until its first timer is due, when so much of a doze is
   * left.
   */
  long afterNanos(long firstDueNanos, long dozeLeftNanos) {
    long mostNanos = Math.max(SLACK_NANOS, dozeLeftNanos);
    forgetEnded();
    return exact.peek() instanceof Exact next
        ? Math.clamp(next.dueNanos() - firstDueNanos, 0, mostNanos)
        : mostNanos;
  }

  private void forgetEnded() {
    while (exact.peek() instanceof Exact next && next.timer().isDone()) {
      exact.remove();
    }
  }
}
