package dev.tern.testkit.cluster;

import dev.tern.core.cluster.RegionClock;

/** For an audit after a storm in which a reminder may have been set by a clock that was ahead. */
public final class SteppedClocks {
  /** More than all the steps of a wall clock in one storm. */
  private static final long LEAP_MS = 30L * 24 * 3_600_000;

  /** Enough for a host to see that its clock has stepped. */
  private static final long NOTICE_MS = 2000;

  private SteppedClocks() {}

  /** Steps every node's clock far past all that it has shown, and waits until that is believed. */
  public static void putAhead(SimCluster cluster) {
    step(cluster, LEAP_MS);
  }

  /** The same, by just so much that none is behind a time which any node has shown. */
  public static void catchUp(SimCluster cluster) {
    long behindMs =
        cluster.nodes().stream()
            .mapToLong(it -> it.process().behindFurthestClockMs())
            .max()
            .orElse(0);
    if (behindMs > 0) {
      step(cluster, behindMs);
    }
  }

  private static void step(SimCluster cluster, long byMs) {
    cluster.nodes().forEach(node -> node.process().stepWallClock(byMs));
    if (tooFewClocksAreLeft(cluster)) {
      cluster.world().runForMs(RegionClock.MEDIAN_KEPT_MS);
    }
    cluster.world().runForMs(RegionClock.SETTLES_MS + NOTICE_MS);
  }

  /** Such nodes go by their last median for a while, and most clocks may have been wrong then. */
  private static boolean tooFewClocksAreLeft(SimCluster cluster) {
    return cluster.nodes().size() < 3
        && cluster.everyRegion().stream().anyMatch(SimRegion::destroyed);
  }
}
