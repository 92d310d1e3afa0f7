package dev.tern.core.shard;

/**
 * When a lane's next commit or fence check leaves. While calls come one at a time, waiting would
 * gather nothing, so it leaves at once. Otherwise it leaves on a beat of the wall clock, as do
 * those of the region's other hosts, so that one round of replication and one fsync serve them all.
 * The clocks only save work: no answer depends on them.
 *
 * <p>A round costs the same whatever it carries, so the beat is long while calls have time to spare
 * and waiting gathers more of them. journal/commit-path.md has the figures.
 */
final class CommitPacer {
  private static final long LONGEST_BEAT_NANOS = 50_000_000;

  /** Within one machine a fence check takes half of this, and between machines up to twice it. */
  private static final long DISTANT_NANOS = 3_000_000;

  /** One update holds up to three outputs: its save, its key's record and its answer. */
  private static final int OUTPUTS_OF_ONE_CALL = 4;

  /**
   * A lone request earns a point, and any other loses several. So a caller who makes calls in turn
   * is not slowed by a stray commit, and callers who overlap one time in four get the beat.
   */
  private static final int MOST_POINTS = 16;

  private static final int QUIET_POINTS = 8;
  private static final int OVERLAP_POINTS = 4;

  /** The long beat ends once this share of commits outlast it by a quarter, and resumes at half. */
  private static final double MOST_OVERDUE_SHARE = 0.02;

  /**
   * Callers who wait for their answers send nothing while a commit is in flight, and a long beat
   * would only slow them. It needs this share of a commit's outputs to come during the one before.
   */
  private static final double LEAST_EARLY_SHARE = 0.08;

  private final HostContext site;
  private final long intervalNanos;
  private final long longIntervalNanos;
  private double overdueShare;
  private double meanEarlyOutputs;
  private double meanOutputs;
  private boolean erratic;
  private int points = MOST_POINTS;
  private long meanCommitNanos;
  private long meanCheckNanos;
  private long committedAtNanos;
  private boolean slow;
  private boolean distant;

  CommitPacer(HostContext site, long intervalNanos, long longIntervalNanos) {
    this.site = site;
    this.intervalNanos = intervalNanos;
    this.longIntervalNanos = longIntervalNanos;
  }

  /** A time so long ago that a request which follows one made then does not wait. */
  long longAgoNanos() {
    return site.loop().nanos() - 2 * longIntervalNanos;
  }

  /** Whether a commit is likely to be confirmed before the next beat. */
  boolean confirmsInTime() {
    return meanCommitNanos < (unhurried() ? longIntervalNanos : intervalNanos) * 5 / 6;
  }

  /** Whether a time is past, or so near that only the jitter of timers sets it apart from now. */
  boolean isThisBeat(long atNanos) {
    return atNanos - site.loop().nanos() <= intervalNanos / 8;
  }

  /** Notes what a request carried, and whether the lane had nothing else when it was answered. */
  void answered(int shards, int outputs, boolean laneIdle) {
    boolean lone = laneIdle && shards == 1 && outputs <= OUTPUTS_OF_ONE_CALL;
    points = Math.clamp(points + (lone ? 1 : -OVERLAP_POINTS), 0, MOST_POINTS);
  }

  /**
   * Notes how long a commit took. Commits that outlast the beat queue behind each other's syncs, so
   * the beat then grows by half. The mean moves slowly, and must fall well back, so that the hosts
   * of a group stay on one beat.
   */
  void committed(long tookNanos) {
    committedAtNanos = site.loop().nanos();
    meanCommitNanos += (Math.min(tookNanos, 4 * intervalNanos) - meanCommitNanos) / 64;
    slow = meanCommitNanos > (slow ? intervalNanos * 5 / 4 : intervalNanos * 3 / 2);
    overdueShare += ((tookNanos > longIntervalNanos * 5 / 4 ? 1 : 0) - overdueShare) / 256;
    erratic = overdueShare > (erratic ? MOST_OVERDUE_SHARE / 2 : MOST_OVERDUE_SHARE);
    judgeDistance();
  }

  /** Notes how many outputs the open commit had when one that carried so many was confirmed. */
  void gathered(int earlyOutputs, int carriedOutputs) {
    meanEarlyOutputs += (earlyOutputs - meanEarlyOutputs) / 64;
    meanOutputs += (carriedOutputs - meanOutputs) / 64;
  }

  private boolean unhurried() {
    // Few calls come during a very quick commit, however they are sent.
    double leastShare = Math.min(LEAST_EARLY_SHARE, meanCommitNanos / 4.0 / longIntervalNanos);
    // Only commits are measured, so what they showed says nothing of later callers who only read.
    boolean writing = site.loop().nanos() - committedAtNanos < 4 * longIntervalNanos;
    return writing && !distant && !slow && !erratic && meanEarlyOutputs > leastShare * meanOutputs;
  }

  /**
   * Notes how long a fence check took. It needs no sync, so if it takes milliseconds, the replicas
   * are distant. A longer beat would then shorten no queue, and calls have less time to spare, so
   * the beat is halved. Far longer checks mean overload, which that would make worse.
   */
  void checked(long tookNanos) {
    meanCheckNanos += (Math.min(tookNanos, 6 * DISTANT_NANOS) - meanCheckNanos) / 64;
    judgeDistance();
  }

  /** Commits count too, since checks may be rare, and made only when a commit was overdue. */
  private void judgeDistance() {
    distant =
        Math.min(meanCheckNanos, meanCommitNanos * 2 / 3) > DISTANT_NANOS * (distant ? 5 : 6) / 6
            && meanCheckNanos < DISTANT_NANOS * (distant ? 5 : 4);
  }

  /** How long the next fence check waits. One that has missed its beat behind the last does not. */
  long checkWaitNanos(long lastNanos) {
    boolean overdue = distant && site.loop().nanos() - lastNanos > beatNanos() * 9 / 8;
    return overdue ? 0 : waitNanos(lastNanos, false, 0);
  }

  /**
   * How long the next request waits.
   *
   * @param lastNanos when the last of its kind left
   * @param inFlight whether one of its kind is still unanswered
   * @param typicalNanos how long they take. A store so slow that four would be in flight is asked
   *     less often than the beat.
   */
  long waitNanos(long lastNanos, boolean inFlight, long typicalNanos) {
    if (points >= QUIET_POINTS && !inFlight) {
      return 0;
    }
    long sinceNanos = site.loop().nanos() - lastNanos;
    long stretchedNanos = Math.min(typicalNanos / 4, LONGEST_BEAT_NANOS);
    long beatNanos = beatNanos();
    if (stretchedNanos > beatNanos || sinceNanos >= 2 * beatNanos) {
      return Math.max(0, stretchedNanos - sinceNanos);
    }
    // Regions take turns, in case they share a machine or a link.
    long phaseNanos =
        site.loop().wallMicros() * 1000 + site.cluster().region() * longIntervalNanos / 5;
    long untilNanos = beatNanos - Math.floorMod(phaseNanos, beatNanos);
    return sinceNanos + untilNanos < beatNanos / 4 ? untilNanos + beatNanos : untilNanos;
  }

  private long beatNanos() {
    if (distant) {
      return Math.max(intervalNanos / 2, Math.min(intervalNanos, DISTANT_NANOS));
    }
    if (unhurried()) {
      return longIntervalNanos;
    }
    return slow ? intervalNanos * 3 / 2 : intervalNanos;
  }
}
