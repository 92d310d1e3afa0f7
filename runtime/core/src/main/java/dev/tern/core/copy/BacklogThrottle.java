package dev.tern.core.copy;

/**
 * Slows a region to what its sequencer can order. While a backlog is old and the sequencer is at
 * work, four updates are accepted for every five that are resolved. So one that shrinks by itself
 * is left alone, and any other is made to. A region that hears nothing from its sequencer is cut
 * off, and serves on.
 *
 * <p>Age that comes of a silence says nothing of what the sequencer can do. So a backlog counts as
 * old only if it was when the sequencer was last heard. The age that it had at the end of a cut, a
 * failover or a handover is forgiven, and that runs out as fast as throttling would work it off. A
 * drain that is ahead of that refuses nothing, however unevenly its verdicts come.
 *
 * <p>A surge adds nothing to the age of the oldest update. So while age is forgiven, a backlog also
 * counts as being as old as it would have taken to gather at the rate of the cut.
 *
 * <p>Nor does age that comes of a slow store or standby, the sequencer's or the region's own. A
 * backlog may be older by several of its commits, and is still bounded if the store never recovers.
 */
final class BacklogThrottle {
  /** An overloaded backlog settles at about this age, so it must be short of promise 4's 3 s. */
  private static final int OLD_MS = 2500;

  /** So few are no burden, however long they wait. */
  private static final int LEAST_UPDATES = 256;

  /** A sequencer that is at work says so more often than this. */
  private static final int INTERRUPTION_MS = 1500;

  private static final int SILENCE_MS = 3000;

  /** What a resolved update earns, and what an accepted one costs. */
  private static final int EARNINGS = 4;

  private static final int PRICE = 5;

  /** An overloaded sequencer can make its store take this long, which excuses nothing. */
  private static final int BUSY_COMMIT_MS = 500;

  /** A verdict waits for several commits in a row, and a slow store also orders less. */
  private static final int EXCUSED_COMMITS = 16;

  /** What has been excused runs out at half the speed of time, which lets the backlog drain. */
  private static final int EXCUSE_LASTS = 2;

  private static final int MOST_EXCUSED_MS = 16_000;

  private long excusedUntilMs = Long.MIN_VALUE / 2;
  private long heardAtMs = Long.MIN_VALUE / 2;
  private boolean oldWhenHeard;
  private boolean interrupted;
  private long forgivenUntilMs = Long.MIN_VALUE / 2;

  /** When the last interruption ended, and how long its backlog had taken for each update. */
  private long resumedAtMs;

  private double msAnUpdate;
  private long earned;

  boolean refuses(long waitingUpdates, long waitedMs, long nowMs) {
    return oldWhenHeard
        && earned < PRICE
        && waitingUpdates > LEAST_UPDATES
        && old(waitingUpdates, waitedMs, nowMs)
        && nowMs - heardAtMs < SILENCE_MS;
  }

  /** Whether {@link #refuses} may change its mind from one update to the next. */
  boolean engaged() {
    return oldWhenHeard;
  }

  void accepted() {
    earned = Math.max(0, earned - PRICE);
  }

  /** Nothing is saved up while the backlog is young. The updates are still among the waiting. */
  void resolved(long updates, long waitingUpdates, long waitedMs, long nowMs) {
    earned = (old(waitingUpdates, waitedMs, nowMs) ? earned : 0) + EARNINGS * updates;
    sequencerAtWork(waitingUpdates, waitedMs, nowMs);
  }

  void sequencerAtWork(long waitingUpdates, long waitedMs, long nowMs) {
    msAnUpdate = forgivenMs(nowMs) == 0 ? 0 : msAnUpdate;
    long silentMs = Math.min(waitedMs, nowMs - heardAtMs);
    if (interrupted) {
      forgive(waitedMs, nowMs);
      resumedAtMs = nowMs;
      msAnUpdate = (double) waitedMs / Math.max(1, waitingUpdates);
    } else if (silentMs > INTERRUPTION_MS && !oldWhenHeard) {
      // Only its own length, or an overloaded sequencer's stalls would excuse a backlog for ever.
      forgive(Math.min(waitedMs, Math.max(OLD_MS, forgivenMs(nowMs)) + silentMs), nowMs);
    } else if (waitedMs <= OLD_MS) {
      forgivenUntilMs = Math.min(forgivenUntilMs, nowMs + PRICE * waitedMs);
    }
    interrupted = false;
    heardAtMs = nowMs;
    oldWhenHeard = old(waitingUpdates, waitedMs, nowMs);
  }

  /** Notes how long the commits of a store take. */
  void storeLags(long lagMs, long nowMs) {
    long excusedMs = Math.clamp(EXCUSED_COMMITS * (lagMs - BUSY_COMMIT_MS), 0, MOST_EXCUSED_MS);
    excusedUntilMs = Math.max(excusedUntilMs, nowMs + EXCUSE_LASTS * excusedMs);
  }

  private boolean old(long waitingUpdates, long waitedMs, long nowMs) {
    long usualMs = OLD_MS + Math.max(0, excusedUntilMs - nowMs) / EXCUSE_LASTS;
    long mostMs = usualMs + forgivenMs(nowMs);
    return waitedMs > mostMs
        || (Math.min(waitedMs, nowMs - resumedAtMs) > usualMs
            && waitingUpdates * msAnUpdate > mostMs);
  }

  private void forgive(long ageMs, long nowMs) {
    forgivenUntilMs = Math.max(forgivenUntilMs, nowMs + PRICE * ageMs);
  }

  private long forgivenMs(long nowMs) {
    return Math.max(0, forgivenUntilMs - nowMs) / PRICE;
  }

  /** Says that the sequencer is out of reach, or has moved. */
  void interrupt() {
    interrupted = true;
    oldWhenHeard = false;
  }
}
