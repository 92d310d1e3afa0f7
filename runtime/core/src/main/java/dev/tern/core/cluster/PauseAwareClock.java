package dev.tern.core.cluster;

import dev.tern.core.port.Loop;

/**
 * Time in which this loop was able to listen. It stops while a tick is overdue, so a host that was
 * paused does not wake to blame everyone else for the silence.
 */
final class PauseAwareClock {
  private static final long SLACK_MS = 30;

  private final Loop loop;
  private final long startedAtMs;
  private long stopsAtMs;
  private long sleptMs;

  PauseAwareClock(Loop loop) {
    this.loop = loop;
    this.startedAtMs = loop.millis();
    this.stopsAtMs = loop.millis();
  }

  long nowMs() {
    return Math.min(loop.millis(), stopsAtMs) - sleptMs;
  }

  /** Counting pauses too. Leases are stated on this, which is short to write. */
  long uptimeMs() {
    return loop.millis() - startedAtMs;
  }

  long since(long thenMs) {
    return nowMs() - thenMs;
  }

  /** Lets the clock run until the next tick, which is due after the delay. */
  void wind(long delayMs) {
    long realMs = loop.millis();
    sleptMs += Math.max(0, realMs - stopsAtMs);
    stopsAtMs = realMs + delayMs + SLACK_MS;
  }
}
