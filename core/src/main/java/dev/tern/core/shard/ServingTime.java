package dev.tern.core.shard;

import dev.tern.core.port.Loop;

/** The time since a host took its first shard. */
public final class ServingTime {
  private final Loop loop;
  private long beganAtMs = Long.MAX_VALUE;

  public ServingTime(Loop loop) {
    this.loop = loop;
  }

  void shardTaken() {
    beganAtMs = Math.min(beganAtMs, loop.millis());
  }

  /** Only meaningful once a shard has been taken. */
  public long elapsedMs() {
    return loop.millis() - beganAtMs;
  }
}
