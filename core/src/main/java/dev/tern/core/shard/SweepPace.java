package dev.tern.core.shard;

/**
 * Spaces the pages of all a host's first sweeps of {@link Memories}. An heir opens many shards at
 * once, and their scans would crowd out the reads that calls are waiting for.
 */
public final class SweepPace {
  /** 200,000 keys a second. */
  static final long NANOS_A_KEY = 5000;

  /** A deletion is replicated, applied and merged. */
  static final long NANOS_A_DELETION = 60_000;

  private long owedNanos;
  private long lastNanos;

  /** Counts a page, and says how long its sweep is to wait before the next. */
  long pauseMs(long nowNanos, int keysOfPage, int deleted) {
    long leftNanos = owedNanos == 0 ? 0 : Math.max(0, owedNanos - (nowNanos - lastNanos));
    owedNanos = leftNanos + keysOfPage * NANOS_A_KEY + deleted * NANOS_A_DELETION;
    lastNanos = nowNanos;
    return owedNanos / 1_000_000;
  }
}
