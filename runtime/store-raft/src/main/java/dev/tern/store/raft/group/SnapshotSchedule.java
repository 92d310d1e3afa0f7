package dev.tern.store.raft.group;

import java.util.random.RandomGenerator;

/**
 * When to take a snapshot. Between two, the log grows and the older one keeps superseded files
 * alive, so the interval follows the size of the data, and so does the disk that a replica needs.
 */
final class SnapshotSchedule {
  private static final int DATA_OVER_INTERVAL = 12;
  private static final long LEAST_INTERVAL_BYTES = 32 << 20;

  /** Heavy writing of little data is mostly overwritten, and the later it is saved the cheaper. */
  private static final long LEAST_INTERVAL_MS = 12_000;

  /** Replicas that all wrote theirs at the same entry would leave no quick majority. */
  private static final double EARLIEST_SHARE = 0.75;

  private final long mostBytes;
  private final RandomGenerator random;
  private long lastWrittenBytes;
  private long lastMs;
  private double share;

  /**
   * @param mostBytes the longest interval, in bytes of log
   */
  SnapshotSchedule(long mostBytes, RandomGenerator random, long nowMs) {
    this.mostBytes = mostBytes;
    this.random = random;
    taken(0, nowMs);
  }

  /**
   * @param writtenBytes counts all that has been appended to the log
   */
  boolean isDue(long writtenBytes, long dataBytes, long nowMs) {
    long dueBytes = nowMs - lastMs < LEAST_INTERVAL_MS ? mostBytes : intervalBytes(dataBytes);
    return writtenBytes - lastWrittenBytes >= (long) (share * dueBytes);
  }

  long intervalBytes(long dataBytes) {
    return Math.min(Math.max(dataBytes / DATA_OVER_INTERVAL, LEAST_INTERVAL_BYTES), mostBytes);
  }

  void taken(long writtenBytes, long nowMs) {
    lastWrittenBytes = writtenBytes;
    lastMs = nowMs;
    share = random.nextDouble(EARLIEST_SHARE, 1);
  }
}
