package dev.tern.core.link;

import org.jspecify.annotations.Nullable;

/**
 * How many bytes may be on their way over one link: what it delivers in a round trip and {@link
 * #QUEUE_MS} more. So the link is kept busy, and a heartbeat or a call waits no longer than that.
 *
 * <p>Only arrival is timed. What a receiver's store or standby takes must not be in it.
 */
public final class LinkWindow {
  private static final int QUEUE_MS = 200;

  /** A delay of less than this cannot be told from jitter. */
  private static final int JITTER_MS = 25;

  /** What leaves within so long is one burst, whose delay shows the rate of even an idle link. */
  private static final int BURST_MS = 5;

  /** A link of which nothing is known starts with so many times the least. */
  private static final int FIRST_TIMES_LEAST = 8;

  /**
   * A stall of either loop delays what is on its way. A queue delays what follows too, or lasts so
   * long.
   */
  private static final int STANDING_MS = 1000;

  private static final int MOST_BYTES = 16 << 20;

  /** A window that is not needed is halved so often, for the link may have changed meanwhile. */
  private static final int HALF_LIFE_MS = 1000;

  /**
   * A place in all that was sent, and how things stood when it left.
   *
   * @param limitBytes 0 if its round trip says nothing of the link's rate
   */
  public record Mark(
      long sentBytes, long flyingBytes, long burstBytes, long limitBytes, long atMs) {}

  /** About the worst of the marks that have been late without a break, and since when. */
  private record Late(long flyingBytes, long tookMs, long sinceMs) {}

  private final int leastBytes;
  private long limitBytes;
  private long neededAtMs = Long.MIN_VALUE / 2;
  private long sentBytes;
  private long arrivedBytes;
  private long burstAtMs = Long.MIN_VALUE / 2;
  private long burstBytes;
  private long roundTripMs = Long.MAX_VALUE;
  private @Nullable Late late;

  public LinkWindow(int leastBytes) {
    this.leastBytes = leastBytes;
    this.limitBytes = (long) FIRST_TIMES_LEAST * leastBytes;
  }

  public long limitBytes() {
    return limitBytes;
  }

  public long flyingBytes() {
    return sentBytes - arrivedBytes;
  }

  public boolean isFull() {
    return flyingBytes() >= limitBytes;
  }

  public void sent(long bytes, long nowMs) {
    long halvings = Math.clamp((nowMs - neededAtMs) / HALF_LIFE_MS, 0, Long.SIZE - 1);
    long firstBytes = (long) FIRST_TIMES_LEAST * leastBytes;
    limitBytes = Math.min(limitBytes, Math.max(firstBytes, limitBytes >> halvings));
    if (nowMs - burstAtMs > BURST_MS) {
      burstAtMs = nowMs;
      burstBytes = 0;
    }
    burstBytes += bytes;
    sentBytes += bytes;
    if (halvings > 0 || 4 * flyingBytes() >= limitBytes) {
      neededAtMs = nowMs;
    }
  }

  /** {@code timed} says that it leaves together with the last of what was sent. */
  public Mark mark(long nowMs, boolean timed) {
    return new Mark(sentBytes, flyingBytes(), burstBytes, timed ? limitBytes : 0, nowMs);
  }

  /** Says that all before a mark has left the link, by arriving or by being lost. */
  public void passed(Mark mark, long nowMs) {
    if (mark.sentBytes() <= arrivedBytes || mark.sentBytes() > sentBytes) {
      return;
    }
    arrivedBytes = mark.sentBytes();
    if (mark.limitBytes() > 0) {
      long tookMs = Math.max(1, nowMs - mark.atMs());
      roundTripMs = Math.min(roundTripMs, tookMs);
      double wantedBytes = tookMs <= aimMs() ? widen(mark, tookMs) : narrow(mark, tookMs, nowMs);
      limitBytes = Math.clamp((long) wantedBytes, leastBytes, MOST_BYTES);
    }
  }

  private double widen(Mark mark, long tookMs) {
    late = null;
    // The time of a burst's first message may be in the round trip itself.
    double burstRate =
        (mark.burstBytes() - 2.0 * leastBytes) / Math.max(JITTER_MS, tookMs - roundTripMs);
    double rate = Math.max(burstRate, (double) mark.flyingBytes() / tookMs);
    return Math.max((double) limitBytes, rate * aimMs());
  }

  private double narrow(Mark mark, long tookMs, long nowMs) {
    Late worst = late != null ? late : new Late(mark.flyingBytes(), tookMs, nowMs);
    if (4 * tookMs > 5 * worst.tookMs()) {
      worst = new Late(mark.flyingBytes(), tookMs, worst.sinceMs());
    }
    late = worst;
    if (mark.atMs() < worst.sinceMs() && nowMs - worst.sinceMs() < STANDING_MS) {
      return limitBytes;
    }
    // A delay that half the bytes do not shorten is of a longer way, a starved loop or others'
    // traffic. To yield to that would be to starve.
    boolean halved =
        2 * mark.flyingBytes() <= worst.flyingBytes() || mark.limitBytes() == leastBytes;
    if (halved && 4 * (tookMs - roundTripMs) > 3 * (worst.tookMs() - roundTripMs)) {
      roundTripMs = tookMs;
      return widen(mark, tookMs);
    }
    return Math.min((double) limitBytes, mark.limitBytes() * Math.max(0.5, aimMs() / tookMs));
  }

  private double aimMs() {
    return (double) roundTripMs + QUEUE_MS;
  }
}
