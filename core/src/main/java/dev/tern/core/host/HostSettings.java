package dev.tern.core.host;

/**
 * How one host spends memory and time.
 *
 * @param memoryBytes for actors and queues; the heap needs about as much again for garbage
 * @param commitIntervalNanos the least time between two commits to a store group. A longer one
 *     saves CPU under load, and adds half its length to the average call.
 * @param idleS how long an unused actor stays in memory
 */
public record HostSettings(long memoryBytes, long commitIntervalNanos, long idleS) {
  public static HostSettings defaults(long memoryBytes) {
    return new HostSettings(memoryBytes, 4_000_000, 30 * 60);
  }

  public HostSettings withCommitIntervalNanos(long nanos) {
    return new HostSettings(memoryBytes, nanos, idleS);
  }

  public HostSettings withIdleS(long seconds) {
    return new HostSettings(memoryBytes, commitIntervalNanos, seconds);
  }
}
