package dev.tern.core.shard;

import dev.tern.core.port.Loop;

/**
 * The time that one loop gives to the letters, reminders and timers of all its actors. However many
 * are due, they run in slices, between which it reads the network and sends its heartbeats.
 */
public final class EffectTimeSlice {
  public static final long SLICE_NANOS = 20_000_000;

  /** What took longer was a pause of the process, or a run that has been stopped. */
  private static final long LONGEST_REST_NANOS = 300_000_000;

  private final Loop loop;
  private long usedNanos;

  public EffectTimeSlice(Loop loop) {
    this.loop = loop;
  }

  /** Whether such work must wait for a later turn. */
  public boolean spent() {
    return usedNanos >= SLICE_NANOS;
  }

  /**
   * Counts work that began at a time and has just ended. One long run cannot be cut short, so the
   * loop's calls then get as long as it overran, for they need several turns each.
   */
  public void charge(long beganNanos) {
    boolean alreadySpent = spent();
    usedNanos += loop.nanos() - beganNanos;
    if (spent() && !alreadySpent) {
      long restNanos = Math.clamp(usedNanos - 2 * SLICE_NANOS, 0, LONGEST_REST_NANOS);
      loop.schedule(restNanos, () -> usedNanos = 0);
    }
  }
}
