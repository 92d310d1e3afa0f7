package dev.tern.core.budget;

import dev.tern.core.Check;
import org.jspecify.annotations.Nullable;

/** A bound on the bytes of one kind that a host holds. */
public final class ByteBudget {
  private final long limitBytes;
  private final @Nullable ByteBudget whole;
  private long usedBytes;

  public ByteBudget(long limitBytes) {
    this(limitBytes, null);
  }

  private ByteBudget(long limitBytes, @Nullable ByteBudget whole) {
    this.limitBytes = limitBytes;
    this.whole = whole;
  }

  /** A budget with a limit of its own, whose bytes count in this one too. */
  public ByteBudget part(long partLimitBytes) {
    return new ByteBudget(partLimitBytes, this);
  }

  /** Takes bytes, or with a negative count gives them back. */
  public void take(long bytes) {
    long left = usedBytes + bytes;
    if (whole != null) {
      whole.take(Math.max(0, left) - usedBytes);
    }
    // The count is mended first, so that one mistake does not fail every later turn of the host.
    usedBytes = Math.max(0, left);
    Check.that(left >= 0, "more bytes were given back to a budget than were taken");
  }

  public boolean exceeded() {
    return usedBytes > limitBytes;
  }

  /** Whether work that can wait should, so that there is room for work that cannot. */
  public boolean halfUsed() {
    return usedBytes > limitBytes / 2;
  }

  public long excessBytes() {
    return Math.max(0, usedBytes - limitBytes);
  }

  public long limitBytes() {
    return limitBytes;
  }

  public long usedBytes() {
    return usedBytes;
  }
}
