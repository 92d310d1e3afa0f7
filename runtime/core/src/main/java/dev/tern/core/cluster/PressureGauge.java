package dev.tern.core.cluster;

import dev.tern.core.port.Loop;

/**
 * Judges whether a host is <em>pressed</em>: so short of time or memory that relief is worth making
 * actors cold. See journal/moving-on-demand.md.
 */
final class PressureGauge {
  /** A loop's calls were 99.8% on time when it was a third busy, and 95 to 98% at 60%. */
  private static final double PRESSED_FROM_SHARE = 0.45;

  private static final double PRESSED_DOWN_TO_SHARE = 0.35;

  /** Long enough that the backlog of a failover, or one burst, presses nobody. */
  private static final double SMOOTHING_MS = 4000;

  private final Loop loop;
  private final ShardHost tenant;
  private long sampledAtMs;
  private long evictions;
  private double busyShare;
  private boolean busy;
  private boolean crowded;

  PressureGauge(Loop loop, ShardHost tenant) {
    this.loop = loop;
    this.tenant = tenant;
    sampledAtMs = loop.millis();
  }

  /** Call it about once a second. Returns the share of that time in which the loop was busy. */
  double sample() {
    long elapsedMs = Math.max(1, loop.millis() - sampledAtMs);
    sampledAtMs += elapsedMs;
    double share = loop.takeBusyShare();
    busyShare += (share - busyShare) * Math.min(1, elapsedMs / SMOOTHING_MS);
    busy = busyShare > (busy ? PRESSED_DOWN_TO_SHARE : PRESSED_FROM_SHARE);
    crowded = tenant.evictionsForRoom() > evictions;
    evictions = tenant.evictionsForRoom();
    return share;
  }

  boolean pressed() {
    return busy || crowded;
  }
}
