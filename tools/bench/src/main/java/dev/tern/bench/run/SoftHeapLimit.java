package dev.tern.bench.run;

import java.util.ArrayDeque;
import java.util.Collections;

/** How far the generator's heap may fill before it is collected. */
final class SoftHeapLimit {
  /** A collection takes a while to start, so the heap passes its soft limit by some. */
  private static final double SHARE_OF_CLAIM = 0.75;

  private static final long LEAST_BYTES = 3L << 30;

  /** The claim under which the least limit reaches into memory that was never touched. */
  static final long LEAST_CLAIM_BYTES = (long) (LEAST_BYTES / SHARE_OF_CLAIM);

  private static final int READINGS = 4;

  private final long claimedBytes;
  private final ArrayDeque<Long> readings = new ArrayDeque<>();

  SoftHeapLimit(long claimedBytes) {
    this.claimedBytes = claimedBytes;
  }

  /**
   * The limit, given what the last collections left. That includes all that was allocated while
   * they ran, which is gigabytes after a long one, so only the least of some readings counts as
   * live.
   */
  long after(long leftBytes) {
    readings.addLast(leftBytes);
    if (readings.size() > READINGS) {
      readings.removeFirst();
    }
    long withinClaim = Math.max(LEAST_BYTES, (long) (SHARE_OF_CLAIM * claimedBytes));
    return Math.max(withinClaim, 2 * Collections.min(readings));
  }
}
