package dev.tern.core.cluster;

/**
 * The time by which calls are dated. A date that is too early leaves a call in doubt, and one that
 * is too late only keeps its outcome longer. So this is the latest of the region's time, the time
 * of the nodes that it hears, and a floor that lies above all that any shard has forgotten.
 */
public final class CallClock {
  /**
   * The floor matters once a clock that was far ahead has been set back. It must move, so that
   * outcomes go on being forgotten, and slowly, so that the true time overtakes it.
   */
  private static final int FLOOR_SLOWER_BY = 4;

  private final HeardTime peers = new HeardTime();
  private long regionOffsetMs;
  private long floorMs;
  private long raisedAtMs;

  CallClock() {}

  /** The date of a call that is made at this time of the loop's monotonic clock. */
  public long dateMs(long steadyMs) {
    long ownMs = ownDateMs(steadyMs);
    return peers.fresh(steadyMs) ? Math.max(ownMs, steadyMs + peers.offsetMs()) : ownMs;
  }

  /** No caller is told an earlier date than this, so a shard forgets by it. */
  public long ownDateMs(long steadyMs) {
    return Math.max(steadyMs + regionOffsetMs, floorMs(steadyMs));
  }

  /** From now on no date is earlier than this one, here or on any node that hears of it. */
  public void raiseFloor(long toMs, long steadyMs) {
    if (toMs > floorMs(steadyMs)) {
      floorMs = toMs;
      raisedAtMs = steadyMs;
    }
  }

  long floorMs(long steadyMs) {
    return floorMs == 0 ? 0 : floorMs + (steadyMs - raisedAtMs) / FLOOR_SLOWER_BY;
  }

  void follow(long believedOffsetMs) {
    regionOffsetMs = believedOffsetMs;
  }

  /** A node that has only its own clock to go by does not count against a majority. */
  void heard(ClockReading theirs, boolean hasMajority, long steadyMs) {
    raiseFloor(theirs.floorMs(), steadyMs);
    if (theirs.agreed() || !hasMajority) {
      peers.hear(theirs.believedMs(), steadyMs);
    }
  }
}
