package dev.tern.local;

/** Time added to each fsync: a lognormal through the two percentiles, clipped at {@code maxMs}. */
public record SyncDelay(double p50Ms, double p99Ms, double maxMs) {
  public static final SyncDelay NONE = new SyncDelay(0, 0, 0);

  public SyncDelay {
    if (!(p50Ms >= 0 && p99Ms >= p50Ms && maxMs >= 0)) {
      throw new LocalClusterException(
          "A sync delay needs 0 <= p50 <= p99 and 0 <= max, but got %s, %s and %s ms."
              .formatted(p50Ms, p99Ms, maxMs));
    }
  }
}
