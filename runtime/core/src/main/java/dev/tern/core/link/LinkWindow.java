package dev.tern.core.link;

/**
 * How many bytes may be on their way over one link: what it delivers in a round trip and {@link
 * #QUEUE_MS} more. So the link is kept busy, and a heartbeat or a call waits no longer than that.
 *
 * <p>Only arrival is timed. What a receiver's store or standby takes must not be in it.
 */
public final class LinkWindow {
  private static final int QUEUE_MS = 200;

  /** A delay of less than this is taken for jitter, on a link that is far from full. */
  private static final int JITTER_MS = 25;

  /** The most by which one round trip multiplies or divides the window. */
  private static final int MOST_GAIN = 4;

  private static final int MOST_BYTES = 16 << 20;

  /** A window that is not needed is halved so often, for the link may have changed meanwhile. */
  private static final int HALF_LIFE_MS = 1000;

  /**
   * A place in all that was sent, and how things stood when it left.
   *
   * @param limitBytes 0 if its round trip says nothing of the link's rate
   */
  public record Mark(long sentBytes, long flyingBytes, long limitBytes, long atMs) {}

  private final int leastBytes;
  private long limitBytes;
  private long neededAtMs = Long.MIN_VALUE / 2;
  private long sentBytes;
  private long arrivedBytes;
  private long roundTripMs = Long.MAX_VALUE;

  public LinkWindow(int leastBytes) {
    this.leastBytes = leastBytes;
    this.limitBytes = (long) MOST_GAIN * leastBytes;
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
    long firstBytes = (long) MOST_GAIN * leastBytes;
    limitBytes = Math.min(limitBytes, Math.max(firstBytes, limitBytes >> halvings));
    sentBytes += bytes;
    if (halvings > 0 || MOST_GAIN * flyingBytes() >= limitBytes) {
      neededAtMs = nowMs;
    }
  }

  /** {@code timed} says that it leaves together with the last of what was sent. */
  public Mark mark(long nowMs, boolean timed) {
    return new Mark(sentBytes, flyingBytes(), timed ? limitBytes : 0, nowMs);
  }

  /** Says that all before a mark has left the link, by arriving or by being lost. */
  public void passed(Mark mark, long nowMs) {
    if (mark.sentBytes() <= arrivedBytes || mark.sentBytes() > sentBytes) {
      return;
    }
    arrivedBytes = mark.sentBytes();
    if (mark.limitBytes() > 0) {
      resize(mark, Math.max(1, nowMs - mark.atMs()));
    }
  }

  private void resize(Mark mark, long tookMs) {
    // What delays even the narrowest window is a longer way, or others' traffic. To yield to that
    // would be to starve.
    roundTripMs = mark.limitBytes() == leastBytes ? tookMs : Math.min(roundTripMs, tookMs);
    double gain =
        tookMs - roundTripMs < JITTER_MS && mark.limitBytes() > leastBytes
            ? MOST_GAIN
            : Math.clamp((roundTripMs + QUEUE_MS) / (double) tookMs, 1.0 / MOST_GAIN, MOST_GAIN);
    double wantedBytes =
        gain >= 1
            ? Math.max(limitBytes, gain * mark.flyingBytes())
            : Math.min(limitBytes, gain * mark.limitBytes());
    limitBytes = Math.clamp((long) wantedBytes, leastBytes, MOST_BYTES);
  }
}
