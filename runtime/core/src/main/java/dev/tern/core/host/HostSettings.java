package dev.tern.core.host;

import dev.tern.core.shard.HostThresholds;

/**
 * How one host spends memory and time.
 *
 * @param memoryBytes for actors and queues; the heap needs about as much again for garbage
 * @param workBytes the most that all but idle actors may hold. They take it from the idle actors.
 * @param commitIntervalNanos under load, the time between two commits to a store group. A longer
 *     one saves CPU under load, and adds half its length to the average call.
 * @param longIntervalNanos takes its place while calls keep coming and commits are prompt
 * @param idleS how long an unused actor stays in memory
 * @param leaseMs 0 to check the fence for every read. Otherwise reads trust the last check for this
 *     long, and a new owner waits as long. All of a region's hosts must agree on it.
 * @param leaveS the time over which to hand the actors to the heir, if the region leaves
 */
public record HostSettings(
    long memoryBytes,
    long workBytes,
    long commitIntervalNanos,
    long longIntervalNanos,
    long idleS,
    long leaseMs,
    long leaveS,
    HostThresholds thresholds) {
  /** A loop that is held for longer than this may lose its shards. */
  private static final long SAFE_RUN_MS = 550;

  /** Unless a heap sets the bound, even a host with no room for idle actors can work. */
  private static final long AMPLE_WORK_BYTES = 256 << 20;

  public static HostSettings defaults(long memoryBytes) {
    return new HostSettings(
        memoryBytes,
        Math.max(memoryBytes, AMPLE_WORK_BYTES),
        4_000_000,
        8_000_000,
        30 * 60,
        0,
        30,
        HostThresholds.DEFAULTS);
  }

  public HostSettings withCommitIntervalNanos(long nanos) {
    return withCommitIntervalsNanos(nanos, nanos);
  }

  public HostSettings withCommitIntervalsNanos(long nanos, long longNanos) {
    return new HostSettings(
        memoryBytes, workBytes, nanos, longNanos, idleS, leaseMs, leaveS, thresholds);
  }

  public HostSettings withWorkBytes(long bytes) {
    return new HostSettings(
        memoryBytes,
        bytes,
        commitIntervalNanos,
        longIntervalNanos,
        idleS,
        leaseMs,
        leaveS,
        thresholds);
  }

  public HostSettings withIdleS(long seconds) {
    return new HostSettings(
        memoryBytes,
        workBytes,
        commitIntervalNanos,
        longIntervalNanos,
        seconds,
        leaseMs,
        leaveS,
        thresholds);
  }

  public HostSettings withLeaseMs(long ms) {
    return new HostSettings(
        memoryBytes,
        workBytes,
        commitIntervalNanos,
        longIntervalNanos,
        idleS,
        ms,
        leaveS,
        thresholds);
  }

  public HostSettings withLeaveS(long seconds) {
    return new HostSettings(
        memoryBytes,
        workBytes,
        commitIntervalNanos,
        longIntervalNanos,
        idleS,
        leaseMs,
        seconds,
        thresholds);
  }

  /**
   * Under a long limit, sequencers order all updates beside the loop. One that cost each of their
   * hosts its shards would never be decided, and an accepted update cannot be refused.
   */
  public HostSettings withRunLimitMs(long ms) {
    return ms <= SAFE_RUN_MS ? this : withThresholds(thresholds.withOffloadedUpdates(1));
  }

  public HostSettings withThresholds(HostThresholds sizes) {
    return new HostSettings(
        memoryBytes,
        workBytes,
        commitIntervalNanos,
        longIntervalNanos,
        idleS,
        leaseMs,
        leaveS,
        sizes);
  }
}
