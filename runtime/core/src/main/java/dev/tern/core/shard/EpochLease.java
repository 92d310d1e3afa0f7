package dev.tern.core.shard;

/**
 * What a shard's owner may assume about its epoch without asking the store again. All of it follows
 * from one fact: a commit or fence check that succeeded began before any successor's fence.
 *
 * <p>Each answer here rests on timing. Whatever must be right regardless waits at the output gate.
 */
public final class EpochLease {
  /** The holder gives up a twentieth of a lease, for clocks that run at different rates. */
  private static final double TRUSTED_SHARE = 0.95;

  private final HostContext host;
  private final int shard;
  private final Runnable checkFence;
  private final long leaseNanos;
  private long confirmedNanos;
  private boolean ending;

  EpochLease(HostContext host, int shard, Runnable checkFence) {
    this.shard = shard;
    this.host = host;
    this.checkFence = checkFence;
    this.leaseNanos = (long) (host.leaseMs() * 1e6 * TRUSTED_SHARE);
    this.confirmedNanos = host.loop().nanos() - leaseNanos;
  }

  /**
   * Whether a tentative answer may leave, which passes no fence. It may unless the host's region
   * casts doubt on the epoch, and the store has not vouched for it since, or the epoch is ending,
   * or the last owner's lease is not over.
   */
  public boolean uncontested() {
    return !ending
        && !host.cluster().rivalled(shard)
        && Math.floorDiv(confirmedNanos, 1_000_000) > host.cluster().doubtedAtMs();
  }

  /** The lesser test for an answer that passed {@link #uncontested} when it was worked out. */
  public boolean held() {
    return !ending && !host.cluster().mayBeReplaced();
  }

  /**
   * Whether what is confirmed may be shown without a fence check, because a successor waits out a
   * whole lease after its fence. That holds only if every host has the same lease and no host's
   * clock stands still. Asking keeps the lease alive.
   */
  public boolean leased() {
    if (leaseNanos == 0) {
      return false;
    }
    long ageNanos = host.loop().nanos() - confirmedNanos;
    if (ageNanos > leaseNanos / 2) {
      checkFence.run();
    }
    return ageNanos < leaseNanos;
  }

  /** Notes that the shard has been assigned elsewhere, so a successor may be serving already. */
  public void end() {
    ending = true;
  }

  public boolean ending() {
    return ending;
  }

  /** Notes that a commit or fence check which began at this time has succeeded. */
  void confirmed(long beganNanos) {
    confirmedNanos = beganNanos;
  }
}
