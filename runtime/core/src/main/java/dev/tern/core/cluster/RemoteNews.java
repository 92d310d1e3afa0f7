package dev.tern.core.cluster;

/** Until when a host of another region is known to have sent all that it had confirmed. */
final class RemoteNews {
  /** Longer than a sequencer waits to repeat a push, which it cannot do without its store. */
  private static final long REPEATED_WITHIN_MS = 3500;

  private long heardAtMs = MembershipTimeouts.NEVER;
  private long resumedAtMs = MembershipTimeouts.NEVER;

  /** Whether it may owe news of actors that it has yet to load, which can take any time. */
  private boolean mayOweAny;

  /** While it may, later pings do not say that its news has come any further than this. */
  private long owesSinceMs = Long.MAX_VALUE;

  /** When its store last began to stall, and how far it must get to have made up for that. */
  private long stalledAtMs;

  private long madeUpAtMs = MembershipTimeouts.NEVER;
  private int longestHeldMs;

  /** See {@link Cluster#newsAgeMs}. */
  long atMs() {
    long sentMs = Math.min(heardAtMs, owesSinceMs);
    return heardAtMs < madeUpAtMs ? Math.min(sentMs, stalledAtMs) : sentMs;
  }

  /** See {@link Cluster#newsResumedAtMs}. */
  long resumedAtMs() {
    return resumedAtMs;
  }

  void startAt(long atMs) {
    heardAtMs = atMs;
  }

  /** Says that it has taken over a shard from another host, with any news that is still owed. */
  void inherit(long theirsAtMs) {
    heardAtMs = Math.min(heardAtMs, theirsAtMs);
    mayOweAny = true;
  }

  /** Takes a ping that left at this time, by this host's clock. */
  void heard(long leftAtMs, int heldMs, long nowMs) {
    boolean wasLate = isLate(nowMs);
    heardAtMs = Math.max(heardAtMs, leftAtMs - heldMs);
    if (heldMs == ShardHost.ANY_TIME) {
      mayOweAny = true;
      owesSinceMs = atMs();
    } else if (!isLate(nowMs)) {
      resumedAtMs = wasLate && mayOweAny ? nowMs : resumedAtMs;
      mayOweAny = false;
      owesSinceMs = Long.MAX_VALUE;
    } else if (heldMs >= Cluster.LATE_NEWS_MS / 2) {
      longestHeldMs = heardAtMs < madeUpAtMs ? Math.max(longestHeldMs, heldMs) : heldMs;
      // A store that is slow, and not away, makes up for each stall during the next.
      stalledAtMs =
          heardAtMs < madeUpAtMs
              ? Math.max(stalledAtMs, heardAtMs - REPEATED_WITHIN_MS - 2L * longestHeldMs)
              : heardAtMs;
      madeUpAtMs = leftAtMs + REPEATED_WITHIN_MS;
    }
  }

  private boolean isLate(long nowMs) {
    return nowMs - heardAtMs >= Cluster.LATE_NEWS_MS;
  }
}
