package dev.tern.transport;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * Token buckets for any number of names in a fixed 512 KiB, so that no flood of names can grow it
 * or push a debt out of it. A bucket is the time at which it will be full again. A name is charged
 * in two cells and judged by the better, as in a count-min sketch, so it suffers for others only if
 * it shares both. The hash is seeded, so nobody can choose a name that does. Any thread may use it.
 */
final class RateTable {
  private static final int ROW_BITS = 15;
  private static final int ROW = 1 << ROW_BITS;

  private final AtomicLongArray fullAtNanos = new AtomicLongArray(2 * ROW);
  private final long seed = new SecureRandom().nextLong();
  private final long unitNanos;
  private final long burstNanos;
  private final LongSupplier clock;
  private final long startNanos;

  /** A name that has been quiet may spend the units of {@code burstS} seconds at once. */
  RateTable(int unitsASecond, int burstS, LongSupplier clock) {
    this(unitsASecond, Duration.ofSeconds(burstS), clock);
  }

  RateTable(int unitsASecond, Duration burst, LongSupplier clock) {
    this.unitNanos = TimeUnit.SECONDS.toNanos(1) / unitsASecond;
    this.burstNanos = burst.toNanos();
    this.clock = clock;
    this.startNanos = clock.getAsLong();
  }

  /** The number by which the other methods know a name. */
  int bucketOf(String name) {
    long hash = seed;
    for (int i = 0; i < name.length(); i++) {
      hash = (hash ^ name.charAt(i)) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 29;
    }
    return (int) ((hash * 0xBF58476D1CE4E5B9L) >>> (Long.SIZE - 2 * ROW_BITS));
  }

  /** How long until the bucket is out of debt. It is negative while there is credit. */
  long debtNanos(int bucket) {
    long fullAt = Math.min(fullAtNanos.get(first(bucket)), fullAtNanos.get(second(bucket)));
    return fullAt - nowNanos() - burstNanos;
  }

  /** The debt that so many units would leave a full bucket with. */
  long debtNanosOf(long units) {
    return units * unitNanos - burstNanos;
  }

  /** Charges the bucket unless it is in debt. A refusal costs it nothing. */
  boolean take(int bucket, long units) {
    if (debtNanos(bucket) >= 0) {
      return false;
    }
    charge(bucket, units);
    return true;
  }

  /** Negative units are a refund. */
  void charge(int bucket, long units) {
    chargeAsOf(0, bucket, units);
  }

  /** As if the units had been spent so long ago. */
  void chargeAsOf(long agoNanos, int bucket, long units) {
    long now = nowNanos() - agoNanos;
    charge(first(bucket), now, units * unitNanos);
    charge(second(bucket), now, units * unitNanos);
  }

  private void charge(int cell, long now, long nanos) {
    long was;
    do {
      was = fullAtNanos.get(cell);
    } while (!fullAtNanos.compareAndSet(cell, was, Math.max(was, now) + nanos));
  }

  private long nowNanos() {
    return clock.getAsLong() - startNanos;
  }

  private static int first(int bucket) {
    return bucket % ROW;
  }

  private static int second(int bucket) {
    return ROW + bucket / ROW;
  }
}
