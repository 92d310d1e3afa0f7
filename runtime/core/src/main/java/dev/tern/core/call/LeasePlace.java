package dev.tern.core.call;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * The place of a message among those of one lease, which a caller keeps with a host for all its
 * watches there. Each end numbers what it sends from 1, so that the other can tell of any loss.
 *
 * @param lease a random number that the caller picks
 */
public record LeasePlace(long lease, long number) {
  /** Of what passes between regions, or never reached a host. */
  public static final LeasePlace NONE = new LeasePlace(0, 0);

  /** A lease is renewed at least so often, and replaced if the host declines that. */
  public static final long RENEW_MS = 2500;

  public static final long ROUND_MS = 125;

  /**
   * At most the delay, and so that many timers fall due together. Waking a loop costs many times
   * more than what one of them does.
   */
  public static long inRoundsNanos(long delayMs, long nowNanos) {
    long delayNanos = delayMs * 1_000_000;
    return Math.max(0, delayNanos - Math.floorMod(nowNanos + delayNanos, ROUND_MS * 1_000_000));
  }

  /** With which a host declines a renewal. */
  public LeasePlace declined() {
    return new LeasePlace(lease, 0);
  }

  void write(Output out) {
    out.writeLong(lease).writeVarLong(number);
  }

  static LeasePlace read(Input in) {
    return new LeasePlace(in.readLong(), in.readVarLong());
  }
}
