package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Lease;
import dev.tern.core.port.Loop;

/**
 * When this host last had evidence of being with the bulk of its region, and since when it holds
 * its lease. Any peer's word is evidence. A lease takes a coordinator that hears this host, and
 * that most of the region hears.
 */
final class IsolationDetector {
  /**
   * What a host first hears on its return may have been sent before it was replaced. Evidence that
   * is this much newer was not, and it counts only if the host has its sender's assignment.
   */
  private static final long SETTLE_MS = 2 * MembershipTimeouts.HEARTBEAT_MS;

  private final Loop loop;
  private final PauseAwareClock clock;
  private long inTouchAtMs;

  /** By the loop's clock, which a pause does not stop. */
  private long leasedAtMs;

  /** A coordinator with no lease of its own passes on ones that are already over. */
  private long usablyLeasedAtMs;

  /** For how long the host had been paused in all when it got that lease. */
  private long pausedBeforeLeaseMs;

  private long backInTouchAtMs = Long.MIN_VALUE;
  private long waryUntilMs = MembershipTimeouts.NEVER;

  IsolationDetector(Loop loop, PauseAwareClock clock) {
    this.loop = loop;
    this.clock = clock;
    this.inTouchAtMs = clock.nowMs();
    this.leasedAtMs = loop.millis();
    this.usablyLeasedAtMs = leasedAtMs;
  }

  /** Not counting pauses of this host. */
  int silenceMs() {
    return Math.clamp(clock.since(inTouchAtMs), 0, Integer.MAX_VALUE);
  }

  /** A coordinator passes its own lease on. Its own process is replaced along with it. */
  Lease grant(long sentMs, boolean toOwnProcess, boolean forWards) {
    long lessMs = leaseAgeMs() - (toOwnProcess ? 0 : MembershipTimeouts.FOLLOWER_GRACE_MS);
    return new Lease(sentMs, Math.clamp(lessMs, 0, (int) MembershipTimeouts.DEAD_MS), forWards);
  }

  private long leaseAgeMs() {
    return loop.millis() - leasedAtMs;
  }

  boolean mayBeReplaced() {
    return leaseAgeMs() > MembershipTimeouts.UNSURE_MS || loop.millis() < waryUntilMs;
  }

  /** Whether the region may have gone on without this host, and told it no marks. */
  boolean mayBeForgotten() {
    return leaseAgeMs() > MembershipTimeouts.UNLEASED_MS;
  }

  /** Whether no coordinator has renewed the lease for longer than a failover explains. */
  boolean longUnleased() {
    return loop.millis() - usablyLeasedAtMs > 2 * MembershipTimeouts.ISOLATED_MS;
  }

  /** See {@link Cluster#doubtedAtMs}. */
  long doubtedAtMs() {
    if (mayBeReplaced()) {
      return Long.MAX_VALUE;
    }
    return leasedAtMs >= backInTouchAtMs + SETTLE_MS ? Long.MIN_VALUE : backInTouchAtMs;
  }

  void wasInTouchAt(long atMs) {
    inTouchAtMs = Math.max(inTouchAtMs, atMs);
  }

  /** An uptime that is yet to come was meant for an earlier run. */
  void leasedAt(long uptimeMs) {
    long atMs = loop.millis() - clock.uptimeMs() + uptimeMs;
    if (atMs <= leasedAtMs || atMs > loop.millis()) {
      return;
    }
    long pausedMs = loop.millis() - clock.nowMs();
    if (leaseAgeMs() > MembershipTimeouts.UNSURE_MS) {
      backInTouchAtMs = loop.millis();
      if (pausedMs > pausedBeforeLeaseMs) {
        // What arrives first after a pause was sent before it. Newer news gets time to follow.
        waryUntilMs = loop.millis() + MembershipTimeouts.HEARTBEAT_MS;
      }
    }
    pausedBeforeLeaseMs = pausedMs;
    leasedAtMs = atMs;
    if (leaseAgeMs() <= MembershipTimeouts.UNSURE_MS) {
      usablyLeasedAtMs = atMs;
    }
  }
}
