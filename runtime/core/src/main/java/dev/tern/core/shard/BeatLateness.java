package dev.tern.core.shard;

/** Whether a beat would make too many calls late that the short beat would keep on time. */
final class BeatLateness {
  /** For all of the short beat's rounds. So a beat that saves half may make 0.5% of calls late. */
  private static final double LATE_SHARE_A_SAVING = 0.01;

  /** The gap is small, since one host on another beat adds to the rounds of all. */
  private static final double RESUME_SHARE = 0.8;

  final long beatNanos;
  private final long shortNanos;
  private final double callNanos;
  private final double mostLateShare;
  private double lateShare;
  private boolean tooLate;

  /** {@code callNanos} is the time that a call may spend at its host. */
  BeatLateness(long beatNanos, long shortNanos, double callNanos) {
    this.beatNanos = beatNanos;
    this.shortNanos = shortNanos;
    this.callNanos = callNanos;
    this.mostLateShare = LATE_SHARE_A_SAVING * (beatNanos - shortNanos) / Math.max(1, beatNanos);
  }

  /**
   * Notes how long a commit took. A call also waits for the loop to run and answer the others of
   * its beat. After a stall it is late on any beat.
   */
  void committed(long tookNanos, double busyShare) {
    double spareNanos = callNanos - beatNanos * busyShare - tookNanos;
    double madeLate = shareWithin(spareNanos, shortNanos) - shareWithin(spareNanos, beatNanos);
    lateShare = Math.min(lateShare + (madeLate - lateShare) / 384, 2 * mostLateShare);
    tooLate = lateShare > mostLateShare * (tooLate ? RESUME_SHARE : 1);
  }

  private static double shareWithin(double spareNanos, long beatNanos) {
    return Math.clamp(spareNanos / Math.max(1, beatNanos), 0, 1);
  }

  boolean leavesTime() {
    return !tooLate;
  }
}
