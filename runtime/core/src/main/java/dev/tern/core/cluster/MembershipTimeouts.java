package dev.tern.core.cluster;

/**
 * The times on which hosts and their coordinator must agree. journal/membership.md has the sums.
 */
final class MembershipTimeouts {
  static final long HEARTBEAT_MS = 200;

  /** Two heartbeats missed: no longer vouched for, but not yet acted on. */
  static final long SUSPECT_MS = 2 * HEARTBEAT_MS + 50;

  /** Bears a pause of 600 ms, and leaves 700 ms of the 1.5 s allowed for a failover. */
  static final long DEAD_MS = 800;

  /**
   * The length of a lease. Just short of {@link #DEAD_MS}, so that a host's copies fall silent
   * before others speak.
   */
  static final long UNSURE_MS = 750;

  /** A relayed heartbeat tells of older news, so it backs its coordinator for this much longer. */
  static final long RELAY_GRACE_MS = HEARTBEAT_MS;

  /** The leases that a coordinator grants to other processes outlast its own by this much. */
  static final long FOLLOWER_GRACE_MS = 2 * HEARTBEAT_MS;

  /** From when a coordinator was last heard until no lease that it granted is left. */
  static final long LONGEST_LEASE_MS = UNSURE_MS + RELAY_GRACE_MS + FOLLOWER_GRACE_MS;

  /** For those who hear less than half their region: the fault is then probably their own. */
  static final long MINORITY_WAIT_MS = 3000;

  static final long ISOLATED_MS = 1500;

  /** A host whose last lease is this old may have missed a mark, however it spent the time. */
  static final long UNLEASED_MS = 1800;

  /** A time before any other, far enough from the end of the range to subtract from. */
  static final long NEVER = Long.MIN_VALUE / 4;

  private MembershipTimeouts() {}
}
