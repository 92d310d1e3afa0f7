package dev.tern.core.shard;

/** The time of the quicker fence checks, which is that of the network and not of any queue. */
final class CheckFloor {
  private static final long STEP_NANOS = 10_000;

  private final long mostNanos;
  private long nanos;

  CheckFloor(long mostNanos) {
    this.mostNanos = mostNanos;
  }

  void note(long tookNanos) {
    nanos = Math.clamp(nanos + (tookNanos < nanos ? -8 * STEP_NANOS : STEP_NANOS), 0, mostNanos);
  }

  /** About one check in nine is quicker. */
  long nanos() {
    return nanos;
  }
}
