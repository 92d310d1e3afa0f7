package dev.tern.transport;

/**
 * Spaces the turns of a loop that many clients each send a little. Waking for each message costs
 * more than the message, here and on the loops that it is passed to. A loop with few such messages
 * never waits.
 */
final class TurnPace {
  static final long GAP_NANOS = 1_000_000;
  static final long PERIOD_NANOS = 50_000_000;

  /** In a period; 2,000 a second. With fewer, a gap would seldom gather two. */
  static final int MANY_CONNECTIONS = 100;

  private long period = 1;
  private long periodEndsNanos;
  private int heard;
  private boolean busy;
  private long nextTurnNanos;

  TurnPace(long nowNanos) {
    this.periodEndsNanos = nowNanos + PERIOD_NANOS;
    this.nextTurnNanos = nowNanos;
  }

  /**
   * Counts a connection once a period, so that one caller who makes calls in turn is not slowed.
   * Takes what it last returned for that connection, or 0.
   */
  long heard(long lastPeriod) {
    heard += lastPeriod == period ? 0 : 1;
    return period;
  }

  /** Call it before each turn that has no tasks waiting, and wait for as long as it says. */
  long waitNanos(long nowNanos) {
    if (nowNanos - periodEndsNanos >= 0) {
      busy = heard >= MANY_CONNECTIONS && nowNanos - periodEndsNanos < PERIOD_NANOS;
      heard = 0;
      period++;
      periodEndsNanos = nowNanos + PERIOD_NANOS;
    }
    long waitNanos = busy ? Math.max(0, nextTurnNanos - nowNanos) : 0;
    nextTurnNanos = nowNanos + waitNanos + GAP_NANOS;
    return waitNanos;
  }
}
