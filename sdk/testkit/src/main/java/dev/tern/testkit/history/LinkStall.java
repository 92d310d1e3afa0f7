package dev.tern.testkit.history;

/**
 * A time during which a connection inside one region held back whatever was sent on it. The stalls
 * of one connection add up, so the last may end long after the storm.
 */
public record LinkStall(String region, long fromNanos, long toNanos) {
  /** Whether the operation began in this region while the connection stood still. */
  public boolean covers(Operation operation) {
    return region.equals(operation.region())
        && fromNanos <= operation.startNanos()
        && operation.startNanos() < toNanos;
  }
}
