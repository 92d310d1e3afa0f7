package dev.tern.core.cluster;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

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
  private DateLeaps leaps = DateLeaps.NONE;
  private final Set<Runnable> leapListeners = new LinkedHashSet<>();

  /** The least that the date has been above the monotonic clock since the last leap. */
  private long leastOffsetMs = Long.MAX_VALUE;

  private long lastDateMs;

  /** By monotonic time, the dates from which it was set back within the lifetime of a key. */
  private final TreeMap<Long, Long> setBackFromMs = new TreeMap<>();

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

  /** All that this node has seen or heard of. */
  public DateLeaps leaps() {
    return leaps;
  }

  /** Takes on leaps that were saved, perhaps before this node started. */
  public void recall(DateLeaps saved) {
    learn(leaps.with(saved));
  }

  /** The listener runs whenever {@link #leaps} has changed, and must only schedule its work. */
  public void addLeapListener(Runnable listener) {
    leapListeners.add(listener);
  }

  public void removeLeapListener(Runnable listener) {
    leapListeners.remove(listener);
  }

  long floorMs(long steadyMs) {
    return floorMs == 0 ? 0 : floorMs + (steadyMs - raisedAtMs) / FLOOR_SLOWER_BY;
  }

  void follow(long believedOffsetMs, long steadyMs) {
    regionOffsetMs = believedOffsetMs;
    noticeLeap(steadyMs);
  }

  /** A node that has only its own clock to go by does not count against a majority. */
  void heard(ClockReading theirs, boolean hasMajority, long steadyMs) {
    raiseFloor(theirs.floorMs(), steadyMs);
    if (theirs.agreed() || !hasMajority) {
      peers.hear(theirs.believedMs(), steadyMs);
    }
    learn(leaps.with(theirs.leaps()));
    noticeLeap(steadyMs);
  }

  private void noticeLeap(long steadyMs) {
    long nowMs = dateMs(steadyMs);
    if (nowMs < lastDateMs - DateLeaps.LEAST_MS) {
      // This node may have started ahead, and dated repeats of calls that the others dated rightly.
      learn(leaps.with(nowMs, lastDateMs));
      recentlySetBack(steadyMs).put(steadyMs, lastDateMs);
    }
    lastDateMs = nowMs;
    leastOffsetMs = Math.min(leastOffsetMs, nowMs - steadyMs);
    if (nowMs - steadyMs - leastOffsetMs > DateLeaps.LEAST_MS) {
      learn(leaps.with(steadyMs + leastOffsetMs, nowMs));
      recentlySetBack(steadyMs).values().forEach(fromMs -> learn(leaps.with(fromMs, nowMs)));
      leastOffsetMs = nowMs - steadyMs;
    }
  }

  private Map<Long, Long> recentlySetBack(long steadyMs) {
    setBackFromMs.headMap(steadyMs - DateLeaps.KEY_LASTS_MS - DateLeaps.SLACK_MS).clear();
    return setBackFromMs;
  }

  private void learn(DateLeaps known) {
    if (!known.equals(leaps)) {
      leaps = known;
      leapListeners.forEach(Runnable::run);
    }
  }
}
