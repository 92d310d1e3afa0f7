package dev.tern.core.shard;

/**
 * When a lane's next commit or fence check leaves. While calls come one at a time, waiting would
 * gather nothing, so it leaves at once. Otherwise it leaves on a beat of the wall clock, as do
 * those of the region's other hosts, so that one round of replication and one fsync serve them all.
 * The clocks only save work: no answer depends on them.
 */
final class Cadence {
  private static final long LONGEST_BEAT_NANOS = 50_000_000;

  /** One update holds up to three outputs: its save, its key's record and its answer. */
  private static final int OUTPUTS_OF_ONE_CALL = 4;

  /**
   * A lone request earns a point, and any other loses several. So a caller who makes calls in turn
   * is not slowed by a stray commit, and callers who overlap one time in four get the beat.
   */
  private static final int MOST_POINTS = 16;

  private static final int QUIET_POINTS = 8;
  private static final int OVERLAP_POINTS = 4;

  private final Site site;
  private final long intervalNanos;
  private int points = MOST_POINTS;

  Cadence(Site site, long intervalNanos) {
    this.site = site;
    this.intervalNanos = intervalNanos;
  }

  /** A time so long ago that a request which follows one made then does not wait. */
  long longAgoNanos() {
    return site.loop().nanos() - 2 * intervalNanos;
  }

  /** Notes what a request carried, and whether the lane had nothing else when it was answered. */
  void answered(int shards, int outputs, boolean laneIdle) {
    boolean lone = laneIdle && shards == 1 && outputs <= OUTPUTS_OF_ONE_CALL;
    points = Math.clamp(points + (lone ? 1 : -OVERLAP_POINTS), 0, MOST_POINTS);
  }

  /**
   * How long the next request waits.
   *
   * @param lastNanos when the last of its kind left
   * @param inFlight whether one of its kind is still unanswered
   * @param typicalNanos how long they take. The beat doubles until it is half of that, so that a
   *     slow disk is asked for fewer syncs, and hosts with different beats still meet.
   */
  long waitNanos(long lastNanos, boolean inFlight, long typicalNanos) {
    if (points >= QUIET_POINTS && !inFlight) {
      return 0;
    }
    long sinceNanos = site.loop().nanos() - lastNanos;
    long wantedNanos = Math.min(typicalNanos, LONGEST_BEAT_NANOS) / 2;
    if (intervalNanos == 0) {
      return Math.max(0, wantedNanos - sinceNanos);
    }
    long beatNanos = intervalNanos;
    while (beatNanos < wantedNanos) {
      beatNanos *= 2;
    }
    if (sinceNanos >= 2 * beatNanos) {
      return 0;
    }
    // Regions take turns, in case they share a machine or a link.
    long phaseNanos = site.loop().wallMicros() * 1000 + site.cluster().region() * intervalNanos / 5;
    long untilNanos = beatNanos - Math.floorMod(phaseNanos, beatNanos);
    return sinceNanos + untilNanos < beatNanos / 4 ? untilNanos + beatNanos : untilNanos;
  }
}
