package dev.tern.core.shard;

/** Whether a beat would make too many calls late that the short beat would keep on time. */
final class BeatLateness {
  /** For all of the short beat's rounds. So a beat that saves half may make 0.5% of calls late. */
  private static final double LATE_SHARE_A_SAVING = 0.01;

  /**
   * About half of these are late in fact: on the short beat commits queue behind each other, and
   * the estimate takes them to be as quick on either.
   */
  private static final double FAR_LATE_SHARE = 0.02;

  /**
   * Where calls are late on the short beat too, no target is within its reach, and what counts is
   * how many are on time for each core. The far beat may then make so many more late for each.
   */
  private static final double FAR_LATE_FOR_EACH_LATE = 4;

  private static final int COMMITS_REMEMBERED = 384;

  /** The gap is small, since one host on another beat adds to the rounds of all. */
  private static final double RESUME_SHARE = 0.8;

  final long beatNanos;
  private final long shortNanos;
  private final double callNanos;
  private final double mostLateShare;
  private final double lateForEachLate;
  private double lateShare;
  private double lateAnywayShare;
  private boolean tooLate;

  private BeatLateness(
      long beatNanos,
      long shortNanos,
      double callNanos,
      double mostLateShare,
      double lateForEachLate) {
    this.beatNanos = beatNanos;
    this.shortNanos = shortNanos;
    this.callNanos = callNanos;
    this.mostLateShare = mostLateShare;
    this.lateForEachLate = lateForEachLate;
  }

  /** {@code callNanos} is the time that a call may spend at its host. */
  static BeatLateness near(long beatNanos, long shortNanos, double callNanos) {
    double mostLateShare = LATE_SHARE_A_SAVING * (beatNanos - shortNanos) / Math.max(1, beatNanos);
    return new BeatLateness(beatNanos, shortNanos, callNanos, mostLateShare, 0);
  }

  /** For distant replicas. */
  static BeatLateness far(long beatNanos, long shortNanos, double callNanos) {
    return new BeatLateness(
        beatNanos, shortNanos, callNanos, FAR_LATE_SHARE, FAR_LATE_FOR_EACH_LATE);
  }

  /**
   * Notes how long a commit took. A call also waits for the loop to run and answer the others of
   * its beat. After a stall it is late on any beat. A usual commit has a weight of 1.
   */
  void committed(long tookNanos, double busyShare, double weight) {
    double spareNanos = callNanos - beatNanos * busyShare - tookNanos;
    double step = weight / COMMITS_REMEMBERED;
    double onTime = shareWithin(spareNanos, shortNanos);
    double madeLate = onTime - shareWithin(spareNanos, beatNanos);
    lateAnywayShare += (1 - onTime - lateAnywayShare) * step;
    double allowed = mostLateShare + lateForEachLate * lateAnywayShare;
    lateShare = Math.min(lateShare + (madeLate - lateShare) * step, 2 * allowed);
    tooLate = lateShare > allowed * (tooLate ? RESUME_SHARE : 1);
  }

  private static double shareWithin(double spareNanos, long beatNanos) {
    return Math.clamp(spareNanos / Math.max(1, beatNanos), 0, 1);
  }

  boolean leavesTime() {
    return !tooLate;
  }
}
