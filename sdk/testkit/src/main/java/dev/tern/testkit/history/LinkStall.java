package dev.tern.testkit.history;

/**
 * A time during which a connection held back whatever was sent on it. The stalls of one connection
 * add up, so the last may end long after the storm.
 */
public record LinkStall(String region, long fromNanos, long toNanos) {
  /** Stands for the region of a connection between two. */
  public static final String BETWEEN_REGIONS = "";

  /** Whether a message between regions, due in the span, was held back for longer than this. */
  public boolean cutsRegions(long longerThanNanos, long spanFromNanos, long spanToNanos) {
    return region.equals(BETWEEN_REGIONS)
        && toNanos - fromNanos > longerThanNanos
        && fromNanos <= spanToNanos
        && spanFromNanos <= toNanos;
  }

  /** Whether the operation began in this region while the connection stood still. */
  public boolean covers(Operation operation) {
    return region.equals(operation.region())
        && fromNanos <= operation.startNanos()
        && operation.startNanos() < toNanos;
  }
}
