package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Loop;

/**
 * Tells of time that a {@link ShardClock} has missed, as in an outage. A wall clock may step, or be
 * wrong when its host starts, so it is read twice: as it is, and as if it had never stepped since.
 * That may only ever be a reason to refuse.
 */
public final class WallClocks {
  public record Reading(long wallMs, long unsteppedMs) {
    public static Reading read(Input in) {
      return new Reading(in.readLong(), in.readLong());
    }

    public void write(Output out) {
      out.writeLong(wallMs).writeLong(unsteppedMs);
    }

    /** The time that both agree has passed since a reading of any host. */
    public long secondsSince(Reading earlier) {
      return Math.min(wallMs - earlier.wallMs, unsteppedMs - earlier.unsteppedMs) / 1000;
    }
  }

  private final Loop loop;
  private final long originMs;

  public WallClocks(Loop loop) {
    this.loop = loop;
    this.originMs = loop.wallMs() - loop.millis();
  }

  public Reading now() {
    return new Reading(loop.wallMs(), originMs + loop.millis());
  }
}
