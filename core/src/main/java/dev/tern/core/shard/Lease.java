package dev.tern.core.shard;

import dev.tern.core.port.Loop;

/**
 * For how long a shard's owner may take it that no successor has written. A commit that succeeds
 * began before any successor's fence, and a successor waits out a whole term after its fence. This
 * holds only if every host has the same term and no host's clock stands still.
 */
final class Lease {
  /** The holder gives up a twentieth of the term, for clocks that run at different rates. */
  private static final double TRUSTED_SHARE = 0.95;

  private final Loop loop;
  private final long termNanos;
  private long endNanos;
  private long renewedNanos;

  Lease(Loop loop, long termMs) {
    this.loop = loop;
    this.termNanos = (long) (termMs * 1e6 * TRUSTED_SHARE);
    this.endNanos = loop.nanos();
    this.renewedNanos = endNanos;
  }

  /** Notes that a commit or fence check which began at this time has succeeded. */
  void renew(long beganNanos) {
    endNanos = beganNanos + termNanos;
    renewedNanos = beganNanos;
  }

  boolean renewedSince(long momentMs) {
    return Math.floorDiv(renewedNanos, 1_000_000) > momentMs;
  }

  boolean held() {
    return termNanos > 0 && endNanos - loop.nanos() > 0;
  }

  boolean halfSpent() {
    return endNanos - loop.nanos() < termNanos / 2;
  }
}
