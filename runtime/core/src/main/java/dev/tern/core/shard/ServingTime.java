package dev.tern.core.shard;

import dev.tern.core.port.Loop;

/**
 * For how long a region has served without a break: since this host took its first shard, or since
 * a neighbour did, if that was earlier.
 */
public final class ServingTime {
  private final Loop loop;
  private long beganAtMs = Long.MAX_VALUE;
  private long firstShardAtMs = Long.MAX_VALUE;

  public ServingTime(Loop loop) {
    this.loop = loop;
  }

  public void shardTaken() {
    firstShardAtMs = Math.min(firstShardAtMs, loop.millis());
    beganAtMs = Math.min(beganAtMs, firstShardAtMs);
  }

  /** Whether this host itself took its first shard at least so long ago. */
  public boolean hasServedHereFor(long ms) {
    return firstShardAtMs <= loop.millis() - ms;
  }

  /** Takes in a neighbour's {@link #elapsedMs}. */
  public void learn(int elapsedMs) {
    if (elapsedMs > 0) {
      beganAtMs = Math.min(beganAtMs, loop.millis() - elapsedMs);
    }
  }

  /** 0 until the region is known to serve. */
  public int elapsedMs() {
    long nowMs = loop.millis();
    return beganAtMs > nowMs ? 0 : (int) Math.min(nowMs - beganAtMs, Integer.MAX_VALUE);
  }
}
