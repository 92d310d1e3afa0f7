package dev.tern.core.standby;

import dev.tern.core.port.Loop;

/** Times one position of a log after another, from when it is seen until a follower has it. */
final class LagGauge {
  private static final long NONE = -1;

  private final Loop loop;
  private long timed = NONE;
  private long sinceMs;
  private long lastMs;

  LagGauge(Loop loop) {
    this.loop = loop;
  }

  /** The longer of the last wait and the present one, or 0 if nothing waits. Call it often. */
  long read(long end, long held) {
    long nowMs = loop.millis();
    if (held >= end) {
      timed = NONE;
      return 0;
    }
    if (held >= timed) {
      lastMs = timed == NONE ? 0 : nowMs - sinceMs;
      timed = end;
      sinceMs = nowMs;
    }
    return Math.max(lastMs, nowMs - sinceMs);
  }
}
