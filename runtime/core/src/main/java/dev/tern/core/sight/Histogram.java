package dev.tern.core.sight;

import java.util.Arrays;

/** Durations, counted in fixed buckets so that those of many loops and nodes can be added up. */
public final class Histogram {
  /** The upper bounds of all buckets but the last. Among them are the promised 2 s and 3 s. */
  private static final long[] BOUNDS_MICROS = {
    500,
    1_000,
    2_000,
    3_500,
    5_000,
    7_500,
    10_000,
    15_000,
    20_000,
    35_000,
    50_000,
    100_000,
    200_000,
    350_000,
    500_000,
    1_000_000,
    2_000_000,
    3_000_000,
    10_000_000,
    60_000_000
  };

  public static final int BUCKETS = BOUNDS_MICROS.length + 1;

  private final long[] counts = new long[BUCKETS];
  private long sumMicros;

  /** Infinite for the last bucket. */
  public static double boundMicros(int bucket) {
    return bucket < BOUNDS_MICROS.length ? BOUNDS_MICROS[bucket] : Double.POSITIVE_INFINITY;
  }

  /** Counts one measurement that stands for {@code weight} events. */
  public void record(long micros, long weight) {
    int found = Arrays.binarySearch(BOUNDS_MICROS, micros);
    counts[found >= 0 ? found : -found - 1] += weight;
    sumMicros += micros * weight;
  }

  /** Adds another's counts to these, and returns this. */
  public Histogram add(Histogram other) {
    Arrays.setAll(counts, bucket -> counts[bucket] + other.counts[bucket]);
    sumMicros += other.sumMicros;
    return this;
  }

  public Histogram copy() {
    return new Histogram().add(this);
  }

  /** By bucket, and not cumulative. */
  public long[] counts() {
    return counts.clone();
  }

  public long sumMicros() {
    return sumMicros;
  }
}
