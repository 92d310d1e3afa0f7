package dev.tern.core.cluster;

import dev.tern.core.port.Loop;

/**
 * The latest assignment that half the {@link LeaseQuorums} are known to have, and when the last
 * lease from before it ends. Until then a shard's last owner may be giving tentative answers, and
 * its new one gives none. A coordinator finds this out, and it may then be taken from anyone.
 */
final class LeaseBarrier {
  static final int NOT_YET = -1;

  private final Loop loop;
  private final ClusterView chart;
  private final Runnable given;
  private int region;
  private long assignment;
  private long fromMs = MembershipTimeouts.NEVER;

  /** An earlier one, whose wait is over. */
  private long elapsed;

  LeaseBarrier(Loop loop, ClusterView chart, Runnable given) {
    this.loop = loop;
    this.chart = chart;
    this.given = given;
  }

  /** How soon the present assignment is clear of earlier leases, or {@link #NOT_YET}. */
  int inMs() {
    return region == chart.region() && assignment == chart.assignment().number()
        ? (int) Math.max(0, fromMs - loop.millis())
        : NOT_YET;
  }

  /** Takes somebody's {@link #inMs}, if it is about the present assignment. */
  void learn(long number, long inMs) {
    if (inMs == NOT_YET || number != chart.assignment().number() || inMs() != NOT_YET) {
      return;
    }
    elapsed = region != chart.region() ? 0 : loop.millis() >= fromMs ? assignment : elapsed;
    region = chart.region();
    assignment = number;
    fromMs = Math.max(fromMs, loop.millis() + Math.min(inMs, MembershipTimeouts.LONGEST_LEASE_MS));
    given.run();
  }

  /** Whether no lease is left from before this assignment. */
  boolean covers(long number) {
    return region == chart.region()
        && (number <= elapsed || (number <= assignment && loop.millis() >= fromMs));
  }
}
