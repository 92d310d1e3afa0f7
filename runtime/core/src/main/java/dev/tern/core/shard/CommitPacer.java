package dev.tern.core.shard;

/**
 * When a lane's next commit or fence check leaves. While calls come one at a time, waiting would
 * gather nothing, so it leaves at once. Otherwise it leaves on a beat of the wall clock, as do
 * those of the region's other hosts, so that one round of replication and one fsync serve them all.
 * The clocks only save work: no answer depends on them.
 *
 * <p>A round costs the same whatever it carries, so the beat is long while calls have time to spare
 * and waiting gathers more of them. journal/commit-path.md, journal/cost-of-a-beat.md and
 * journal/far-beat.md have the figures.
 */
final class CommitPacer {
  private static final long LONGEST_BEAT_NANOS = 50_000_000;

  /** Within one machine a fence check takes half of this, and between machines up to twice it. */
  private static final long DISTANT_NANOS = 3_000_000;

  /**
   * Even the quickest checks take this long between zones. On one busy machine only their mean
   * does.
   */
  private static final long DISTANT_FLOOR_NANOS = 1_800_000;

  private static final int MOST_DISTANT_CHECKS = 4;

  /** One update holds up to three outputs: its save, its key's record and its answer. */
  private static final int OUTPUTS_OF_ONE_CALL = 4;

  /**
   * A lone request earns a point, and any other loses several. So a caller who makes calls in turn
   * is not slowed by a stray commit, and callers who overlap one time in four get the beat.
   */
  private static final int MOST_POINTS = 16;

  private static final int QUIET_POINTS = 8;
  private static final int OVERLAP_POINTS = 4;

  /**
   * Callers who wait for their answers send nothing while a commit is in flight, and a long beat
   * would only slow them. It needs this share of a commit's outputs to come during the one before.
   */
  private static final double LEAST_EARLY_SHARE = 0.08;

  /**
   * It may then fall to one part in this many. Under a light load the share is of a few calls, and
   * one host that leaves the long beat by chance doubles the rounds of all.
   */
  private static final int EARLY_SHARE_SLACK = 4;

  /** Under a lighter load a doze would save little, and might slow a lone caller. */
  private static final int LEAST_SHARDS_TO_DOZE = 3;

  /**
   * A loop that dozes cannot tell when calls came, so it is awake for one confirmation in so many.
   */
  private static final int AWAKE_ONE_IN = 8;

  private final HostContext host;
  private final int group;
  private final long intervalNanos;
  private final long longIntervalNanos;
  private final BeatLateness longBeat;
  private final BeatLateness middleBeat;
  private final FarBeat far;
  private final CheckFloor checkFloor = new CheckFloor(DISTANT_NANOS);
  private double meanEarlyOutputs;
  private double meanOutputs;
  private boolean callsOverlap;

  /** The beat for which the loop last dozed. */
  private long dozedForNanos;

  /** When the last commit left, and whether the loop is to doze again once that is measured. */
  private long lastSealNanos;

  private boolean dozesOnceGathered;

  private int points = MOST_POINTS;
  private long meanCommitNanos;
  private long meanCheckNanos;
  private long committedAtNanos;
  private boolean slow;
  private boolean distant;

  /** Whether the group's leader was on this node at the last answer. */
  private boolean ledHere = true;

  CommitPacer(HostContext host, int group, LoopBeats beats) {
    this.host = host;
    this.group = group;
    this.intervalNanos = beats.intervalNanos;
    this.longIntervalNanos = beats.longIntervalNanos;
    this.longBeat = BeatLateness.near(longIntervalNanos, intervalNanos, beats.callNanos);
    this.middleBeat =
        BeatLateness.near((intervalNanos + longIntervalNanos) / 2, intervalNanos, beats.callNanos);
    this.far = beats.far;
    this.dozedForNanos = longAgoNanos();
  }

  /** A time so long ago that a request which follows one made then does not wait. */
  long longAgoNanos() {
    return host.loop().nanos() - 2 * longIntervalNanos;
  }

  /**
   * For how many commits reads may be waiting at once, in place of fence checks. While calls keep
   * coming they wait for up to a long beat, whichever beat commits are on. It is 0 if a commit is
   * likely to take longer than they may wait.
   */
  int mostRides() {
    long patienceNanos = gathers() ? longIntervalNanos : intervalNanos;
    if (meanCommitNanos >= patienceNanos * 5 / 6) {
      return 0;
    }
    return gathers() ? (int) Math.max(1, patienceNanos / beatNanos()) : 1;
  }

  /** Whether a time is past, or so near that only the jitter of timers sets it apart from now. */
  boolean isThisBeat(long atNanos) {
    return atNanos - host.loop().nanos() <= intervalNanos / 8;
  }

  /** Notes what a request carried, and whether the lane had nothing else when it was answered. */
  void answered(int shards, int outputs, boolean laneIdle) {
    boolean lone = laneIdle && shards == 1 && outputs <= OUTPUTS_OF_ONE_CALL;
    if (lone || !host.crowds().isGivingWay()) {
      points = Math.clamp(points + (lone ? 1 : -OVERLAP_POINTS), 0, MOST_POINTS);
    }
    host.loop().releaseAnswers();
  }

  /**
   * Notes how long a commit took. Commits that outlast the beat queue behind each other's syncs, so
   * the beat then grows by half. The mean moves slowly, and must fall well back, so that the hosts
   * of a group stay on one beat.
   */
  void committed(long tookNanos, int outputs) {
    committedAtNanos = host.loop().nanos();
    meanCommitNanos += (Math.min(tookNanos, 4 * intervalNanos) - meanCommitNanos) / 64;
    slow = meanCommitNanos > (slow ? intervalNanos * 5 / 4 : intervalNanos * 3 / 2);
    longBeat.committed(tookNanos, host.loop().busyShare(), 1);
    middleBeat.committed(tookNanos, host.loop().busyShare(), 1);
    judgeDistance();
    if (distant) {
      // The caller is taken to be as far away as the replicas.
      far.committed(tookNanos + checkFloor.nanos(), outputs, callsOverlap);
    }
  }

  /**
   * Notes how many outputs the open commit had, and those in flight, when one that carried so many
   * was confirmed. A commit outlasts the beat as a rule only where the replicas are distant.
   */
  void gathered(int openOutputs, int outputsInFlight, int carriedOutputs) {
    int earlyOutputs = openOutputs + (distant ? outputsInFlight : 0);
    meanEarlyOutputs += (earlyOutputs - meanEarlyOutputs) * AWAKE_ONE_IN / 64;
    meanOutputs += (carriedOutputs - meanOutputs) * AWAKE_ONE_IN / 64;
    // Few calls come during a very quick commit, however they are sent.
    double leastShare = Math.min(LEAST_EARLY_SHARE, meanCommitNanos / 4.0 / longIntervalNanos);
    double leastOutputs = leastShare * meanOutputs;
    // No higher, so that it soon falls once callers begin to wait.
    meanEarlyOutputs = Math.min(meanEarlyOutputs, 2 * leastOutputs);
    callsOverlap = meanEarlyOutputs > leastOutputs / (callsOverlap ? EARLY_SHARE_SLACK : 1);
    if (dozesOnceGathered) {
      dozesOnceGathered = false;
      dozeUntilBeat();
    }
  }

  /** Whether a commit that left at this time is one to tell {@link #gathered} of. */
  boolean staysAwakeAfter(long sealedNanos) {
    return Math.floorDiv(sealedNanos, Math.max(1, longIntervalNanos)) % AWAKE_ONE_IN == 0;
  }

  /**
   * Notes that a commit has left. Later calls wait for the next beat anyway, and cost less
   * together.
   */
  void sealed(long sealedNanos, int shards) {
    lastSealNanos = sealedNanos;
    host.reads().lead().sealed(shards);
    boolean dozes = shards >= LEAST_SHARDS_TO_DOZE && host.leaseMs() == 0;
    dozes = distant ? far.sealed(ledHere, dozes) : dozes;
    dozesOnceGathered = dozes && staysAwakeAfter(sealedNanos);
    if (dozesOnceGathered) {
      host.loop().doze(Math.min(meanCommitNanos, beatNanos() / 2), 0);
    } else if (dozes) {
      dozeUntilBeat();
    }
  }

  /** Answers that need no commit wait for one only while all calls have time to spare. */
  private void dozeUntilBeat() {
    long nowNanos = host.loop().nanos();
    long waitNanos = waitNanos(lastSealNanos, false, 0);
    long leadNanos = intervalNanos / 32 + Math.min(host.reads().lead().nanos(), beatNanos() / 3);
    leadNanos += distant ? far.wakeEarlierNanos(ledHere) : 0;
    long holdNanos = gathers() ? leadNanos + longIntervalNanos * 3 / 4 : 0;
    if (host.loop().doze(waitNanos - leadNanos, holdNanos)) {
      dozedForNanos = nowNanos + waitNanos;
      far.dozedForNanos = dozedForNanos + headStartNanos();
    }
  }

  /** Whether the beat is longer than the short one by choice. */
  boolean unhurried() {
    return gathers() && (longBeat.leavesTime() || middleBeat.leavesTime());
  }

  /** Whether waiting gathers more calls, and most of them have the time for it. */
  boolean gathers() {
    // Only commits are measured, so what they showed says nothing of later callers who only read.
    boolean writing = host.loop().nanos() - committedAtNanos < 4 * longIntervalNanos;
    return writing && !distant && !slow && callsOverlap;
  }

  /**
   * Notes how long a fence check took. It needs no sync, so if it takes milliseconds, the replicas
   * are distant. Calls then have less time to spare, so neither the long beat nor the short one is
   * as long. Far longer checks mean overload, which a shorter beat would make worse.
   */
  void checked(long tookNanos) {
    meanCheckNanos += (Math.min(tookNanos, 6 * DISTANT_NANOS) - meanCheckNanos) / 64;
    checkFloor.note(tookNanos);
    judgeDistance();
    if (!ledHere) {
      far.checkedElsewhere(tookNanos);
    }
  }

  /** Commits count too, since checks may be rare, and made only when a commit was overdue. */
  private void judgeDistance() {
    ledHere = !host.store().isLedElsewhere(group);
    int sixths = distant ? 5 : 6;
    long commitsAllowNanos = meanCommitNanos * 2 / 3;
    distant =
        (Math.min(meanCheckNanos, commitsAllowNanos) > DISTANT_NANOS * sixths / 6
                || Math.min(checkFloor.nanos(), commitsAllowNanos)
                    > DISTANT_FLOOR_NANOS * sixths / 6)
            && meanCheckNanos < DISTANT_NANOS * (distant ? 5 : 4);
  }

  /**
   * How many fence checks may be in flight. Where one outlasts the beat by distance alone, a read
   * should not wait for the last, and the next should leave with its beat's commit.
   */
  int mostChecks() {
    return distant ? MOST_DISTANT_CHECKS : 1;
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
    long sinceNanos = host.loop().nanos() - lastNanos;
    long stretchedNanos = Math.min(typicalNanos / 4, LONGEST_BEAT_NANOS);
    long beatNanos = beatNanos();
    long dozeNanos = (distant ? far.dozedForNanos - headStartNanos() : dozedForNanos) - lastNanos;
    boolean overslept = dozeNanos > beatNanos / 8 && sinceNanos >= dozeNanos;
    boolean afterLull = sinceNanos >= 2 * beatNanos && !gathers();
    if (stretchedNanos > beatNanos || afterLull || overslept) {
      return Math.max(0, stretchedNanos - sinceNanos);
    }
    // Regions take turns, in case they share a machine or a link.
    long phaseNanos =
        host.loop().wallMicros() * 1000 + host.cluster().region() * longIntervalNanos / 5;
    long untilNanos = beatNanos - Math.floorMod(phaseNanos + headStartNanos(), beatNanos);
    return sinceNanos + untilNanos < beatNanos / 4 ? untilNanos + beatNanos : untilNanos;
  }

  private long headStartNanos() {
    return distant ? far.headStartNanos(ledHere) : 0;
  }

  private long beatNanos() {
    if (distant) {
      return far.nanos();
    }
    if (unhurried()) {
      return longBeat.leavesTime() ? longBeat.beatNanos : middleBeat.beatNanos;
    }
    return slow ? intervalNanos * 3 / 2 : intervalNanos;
  }
}
