package dev.tern.core.shard;

import dev.tern.core.port.Loop;

/** What the {@link CommitPacer}s of one loop's lanes have in common. */
public final class LoopBeats {
  private static final double LONG_BEATS_A_CALL = 2.3;

  final long intervalNanos;
  final long longIntervalNanos;

  /** The time that a call may spend at its host. */
  final double callNanos;

  final FarBeat far;

  public LoopBeats(Loop loop, long intervalNanos, long longIntervalNanos) {
    this.intervalNanos = intervalNanos;
    this.longIntervalNanos = longIntervalNanos;
    this.callNanos = LONG_BEATS_A_CALL * longIntervalNanos;
    this.far = new FarBeat(loop, intervalNanos, longIntervalNanos, callNanos);
  }
}
