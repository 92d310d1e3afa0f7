package dev.tern.core.shard;

/**
 * Bounds the verdicts that sequencers have on their way to one store. Every other call there waits
 * behind them, and so does the reading back of a journal. So the window widens only for as long as
 * that makes writes no slower.
 */
public final class WriteWindow {
  private static final int LEAST_BYTES = 1 << 20;
  private static final int MOST_BYTES = 16 << 20;

  /**
   * A store that takes seconds for any write must still be given this much. Or the updates that it
   * accepts meanwhile, which no window holds back, would starve the verdicts on the earlier ones.
   */
  private static final int LEAST_BYTES_A_MS = 2 << 10;

  /** What was learned of the store counts for so long after the window was last needed. */
  private static final int REMEMBERED_MS = 5000;

  private static final long NOT_MEASURING = Long.MAX_VALUE;

  private long writtenBytes;
  private long confirmedBytes;
  private int limitBytes = LEAST_BYTES;
  private long neededAtMs;

  /** Where the write ends that filled the window, and when it was made. */
  private long filledAtBytes = NOT_MEASURING;

  private long filledAtMs;

  /** The least that such a write has taken since the window was narrowest. */
  private long quickestMs;

  public boolean full() {
    return writtenBytes - confirmedBytes > limitBytes;
  }

  /** Whether most of what is on its way is also that of another window. */
  boolean isMostlyOf(WriteWindow part) {
    return 2 * (part.writtenBytes - part.confirmedBytes) > writtenBytes - confirmedBytes;
  }

  private boolean mostlyEmpty() {
    return writtenBytes - confirmedBytes <= limitBytes / 4;
  }

  public void written(int bytes, long nowMs) {
    writtenBytes += bytes;
    if (!mostlyEmpty()) {
      limitBytes = nowMs - neededAtMs > REMEMBERED_MS ? LEAST_BYTES : limitBytes;
      neededAtMs = nowMs;
    }
    if (full() && filledAtBytes == NOT_MEASURING) {
      filledAtBytes = writtenBytes;
      filledAtMs = nowMs;
    }
  }

  /** Returns whether that opened the window. */
  public boolean confirmed(int bytes, long nowMs) {
    boolean wasFull = full();
    confirmedBytes += bytes;
    if (confirmedBytes >= filledAtBytes) {
      filledAtBytes = NOT_MEASURING;
      resize(nowMs - filledAtMs);
    }
    return wasFull && !full();
  }

  /** Forgets a write that will not be confirmed, and learns nothing from it. */
  public void givenUp(int bytes) {
    confirmedBytes += bytes;
    filledAtBytes = NOT_MEASURING;
  }

  private void resize(long tookMs) {
    quickestMs = limitBytes == LEAST_BYTES ? tookMs : Math.min(quickestMs, tookMs);
    if (4 * tookMs <= 5 * quickestMs) {
      limitBytes = Math.min(2 * limitBytes, MOST_BYTES);
    } else if (2 * tookMs > 3 * quickestMs) {
      limitBytes /= 2;
    }
    limitBytes =
        Math.max(limitBytes, Math.clamp(tookMs * LEAST_BYTES_A_MS, LEAST_BYTES, MOST_BYTES));
  }
}
