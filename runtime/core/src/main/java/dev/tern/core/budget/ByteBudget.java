package dev.tern.core.budget;

import dev.tern.core.Check;
import org.jspecify.annotations.Nullable;

/**
 * A bound on the bytes of one kind that a host holds. Nothing is ever declined here: a holder asks
 * first, so the largest item passes a budget of any size, and overdraws it once.
 */
public final class ByteBudget {
  private final long assuredBytes;
  private final long mostBytes;
  private final int weight;
  private final @Nullable ByteBudget whole;
  private long usedBytes;

  public ByteBudget(long limitBytes) {
    this(limitBytes, limitBytes, 1, null);
  }

  private ByteBudget(long assuredBytes, long mostBytes, int weight, @Nullable ByteBudget whole) {
    this.assuredBytes = Math.min(assuredBytes, mostBytes);
    this.mostBytes = mostBytes;
    this.weight = weight;
    this.whole = whole;
  }

  /** A budget with a limit of its own, whose bytes count in this one too. */
  public ByteBudget part(long limitBytes) {
    return new ByteBudget(limitBytes, limitBytes, 1, this);
  }

  /**
   * A part whose limit is what the other parts leave of this budget, between two bounds.
   *
   * @param assured how much of this budget it may take even when that is exceeded
   * @param times how often each of its bytes is held, and so counts here
   */
  ByteBudget share(long assured, long most, int times) {
    return new ByteBudget(assured / times, most, times, this);
  }

  /** Takes bytes, or with a negative count gives them back. */
  public void take(long bytes) {
    long left = usedBytes + bytes;
    if (whole != null) {
      whole.take(weight * (Math.max(0, left) - usedBytes));
    }
    // The count is mended first, so that one mistake does not fail every later turn of the host.
    usedBytes = Math.max(0, left);
    Check.that(left >= 0, "more bytes were given back to a budget than were taken");
  }

  public boolean exceeded() {
    return usedBytes > assuredBytes && usedBytes > limitBytes();
  }

  /** Whether work that can wait should, so that there is room for work that cannot. */
  public boolean halfUsed() {
    return usedBytes > assuredBytes / 2 && usedBytes > limitBytes() / 2;
  }

  public long excessBytes() {
    return Math.max(0, usedBytes - limitBytes());
  }

  /** The limit as of now. That of a share moves with what the others hold. */
  public long limitBytes() {
    if (whole == null || assuredBytes == mostBytes) {
      return mostBytes;
    }
    long freeBytes = whole.limitBytes() - whole.usedBytes;
    return Math.clamp(usedBytes + Math.floorDiv(freeBytes, weight), assuredBytes, mostBytes);
  }

  /** The limit while nothing else is held. */
  public long mostBytes() {
    return mostBytes;
  }

  public long usedBytes() {
    return usedBytes;
  }
}
