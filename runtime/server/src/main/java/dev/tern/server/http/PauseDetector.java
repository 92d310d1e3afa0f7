package dev.tern.server.http;

import dev.tern.core.port.Loop;
import java.util.function.LongUnaryOperator;

/**
 * Notices that a loop has stood still for long. A request that lay in its socket meanwhile may have
 * been repeated elsewhere, and that outcome been forgotten. If it bears no date it cannot be told
 * from a new one, so all such are refused until the sockets have been drained.
 */
final class PauseDetector {
  private static final long LOOK_EVERY_MS = 10_000;

  /** Well within the five minutes for which outcomes are kept beyond the promise. */
  private static final long LONG_MS = 60_000;

  /** The loop reads its sockets between any two rounds, however slow it is as it wakes. */
  private static final int ROUNDS_AFTER_PAUSE = 40;

  /** A suspend shows only as a leap of the region's time. So do clocks that were set. */
  private static final int ROUNDS_AFTER_LEAP = 10;

  private static final long ROUND_MS = 50;

  private final Loop loop;
  private final LongUnaryOperator dateAt;
  private long lookedAtMs;
  private long lastDateMs;
  private int roundsLeft;

  /** {@code dateAt} is {@link dev.tern.core.cluster.Routes#dateMs}. Any thread may call this. */
  PauseDetector(Loop loop, LongUnaryOperator dateAt) {
    this.loop = loop;
    this.dateAt = dateAt;
    this.lookedAtMs = loop.millis();
    loop.execute(this::keepLooking);
  }

  /** Whether a request that is read now may have lain in its socket for long. */
  boolean justPaused() {
    long nowMs = loop.millis();
    long dateMs = dateAt.applyAsLong(nowMs);
    if (nowMs - lookedAtMs > LONG_MS) {
      drainFor(ROUNDS_AFTER_PAUSE);
    } else if (lastDateMs != 0 && (dateMs == 0 || dateMs - lastDateMs > LONG_MS)) {
      drainFor(ROUNDS_AFTER_LEAP);
    }
    lookedAtMs = nowMs;
    lastDateMs = dateMs == 0 ? lastDateMs : dateMs;
    return roundsLeft > 0;
  }

  private void keepLooking() {
    justPaused();
    loop.scheduleMs(LOOK_EVERY_MS, this::keepLooking);
  }

  private void drainFor(int rounds) {
    if (roundsLeft == 0) {
      loop.scheduleMs(ROUND_MS, this::endRound);
    }
    roundsLeft = Math.max(roundsLeft, rounds);
  }

  private void endRound() {
    if (--roundsLeft > 0) {
      loop.scheduleMs(ROUND_MS, this::endRound);
    }
  }
}
