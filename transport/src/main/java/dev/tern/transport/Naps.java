package dev.tern.transport;

/**
 * Decides when a loop sleeps through the arrival of messages, to read them all in one turn. Being
 * woken costs more than several calls do, and more again for the caches that have gone cold.
 *
 * <p>A loop naps only while each nap saves several wake-ups. So it answers at once if it is quiet,
 * or if its callers are few and send in batches. journal/peak.md has the figures.
 */
final class Naps {
  private static final int NAPS_A_WINDOW = 32;
  private static final int LEAST_READS_A_NAP = 4;

  /** A shorter sleep would cost more than it saves. */
  private static final long SHORTEST_NANOS = 100_000;

  private final long periodNanos;
  private long windowBeganNanos;
  private long reads;
  private boolean busy;

  /** {@code periodNanos} is the time from the start of one turn to that of the next. */
  Naps(long periodNanos, long nowNanos) {
    this.periodNanos = periodNanos;
    this.windowBeganNanos = nowNanos;
  }

  void count(int readySockets) {
    reads += readySockets;
  }

  /** How long to sleep after a turn, which may be 0. No nap delays a timer. */
  long after(long turnBeganNanos, long nowNanos, long untilTimerNanos) {
    long windowNanos = nowNanos - windowBeganNanos;
    if (windowNanos >= NAPS_A_WINDOW * periodNanos) {
      busy = reads * periodNanos >= LEAST_READS_A_NAP * windowNanos;
      windowBeganNanos = nowNanos;
      reads = 0;
    }
    long leftNanos = turnBeganNanos + periodNanos - nowNanos;
    // A timer that follows closely would wake the loop again for next to nothing.
    long napNanos = untilTimerNanos < leftNanos + periodNanos / 4 ? untilTimerNanos : leftNanos;
    return busy && napNanos >= SHORTEST_NANOS ? napNanos : 0;
  }
}
