package dev.tern.store.raft.table;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Spreads a bulk write evenly over some time. Written at full speed, a fold fills the disk's queue,
 * and the log's next fsync waits behind all of it, on every replica at once.
 */
final class WriteThrottle {
  private static final long LEAST_REST_NANOS = 2_000_000;

  private final long startNanos = System.nanoTime();
  private final long spanNanos;
  private final BooleanSupplier urgent;

  /** Once {@code urgent} holds, the rest is written as fast as it can be. */
  WriteThrottle(long spanNanos, BooleanSupplier urgent) {
    this.spanNanos = spanNanos;
    this.urgent = urgent;
  }

  /** Waits until it is time for this share of the work, from 0 to 1, to be done. */
  void reach(double share) {
    long dueNanos = startNanos + (long) (share * spanNanos);
    while (dueNanos - System.nanoTime() > LEAST_REST_NANOS && !urgent.getAsBoolean()) {
      LockSupport.parkNanos(Math.min(dueNanos - System.nanoTime(), 10 * LEAST_REST_NANOS));
    }
  }
}
