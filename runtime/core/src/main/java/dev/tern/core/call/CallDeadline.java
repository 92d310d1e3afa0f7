package dev.tern.core.call;

import dev.tern.api.spi.Answer;

/**
 * When an attempt was sent, by its caller's own clock, and how long the caller would still wait.
 * Both are packed in one number. No two clocks agree, so only the times of one caller may be
 * compared with each other.
 */
public final class CallDeadline {
  /** The caller may wait for as long as a host takes. */
  public static final long NONE = 0;

  /** A caller that hears this in time has been misjudged, and sends the call without a deadline. */
  public static final Answer PASSED =
      new Answer.Refused(
          Answer.Cause.TIMED_OUT, "the call's time ran out before its host could begin; try again");

  private static final int LEFT_BITS = 12;
  private static final int MOST_LEFT_MS = (1 << LEFT_BITS) - 1;

  /** The time wraps after two hours, so that the whole takes five bytes. */
  private static final int SENT_BITS = 23;

  private CallDeadline() {}

  public static long of(long sentMs, long leftMs) {
    return leftMs > MOST_LEFT_MS
        ? NONE
        : (sentMs & ((1L << SENT_BITS) - 1)) << LEFT_BITS | Math.max(1, leftMs);
  }

  public static long sentMs(long deadline) {
    return deadline >>> LEFT_BITS;
  }

  public static long leftMs(long deadline) {
    return deadline & MOST_LEFT_MS;
  }

  /** What a difference with a {@link #sentMs} in it comes to, once the wraps are taken out. */
  public static long unwrapped(long differenceMs) {
    return differenceMs << (Long.SIZE - SENT_BITS) >> (Long.SIZE - SENT_BITS);
  }
}
