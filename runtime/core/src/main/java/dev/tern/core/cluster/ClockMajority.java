package dev.tern.core.cluster;

import dev.tern.core.port.Address;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The median of three or more nodes' wall clocks, which one wrong clock cannot move. Nodes of other
 * regions count too. A host that hears too few takes the median of one that hears more, such as its
 * coordinator.
 */
final class ClockMajority {
  private static final int LEAST_CLOCKS = 3;

  /** More would cost each heartbeat more, and outvote nothing that is likely. */
  private static final int MOST_OTHERS = 8;

  private final Address self;
  private final Map<Address, HeardTime> others = new LinkedHashMap<>();
  private final long[] offsetsMs = new long[MOST_OTHERS + 1];
  private final HeardTime median = new HeardTime();
  private long foundAtMs = MembershipTimeouts.NEVER;

  /** This host's wall clock less its monotonic one, when the median was found. */
  private long judgedOffsetMs;

  ClockMajority(Address self) {
    this.self = self;
  }

  /** The median less the monotonic clock. */
  long offsetMs() {
    return median.offsetMs();
  }

  /** How long ago some host found the median, or {@link ClockReading#NO_MAJORITY}. */
  int ageMs(long steadyMs) {
    return steadyMs - foundAtMs > RegionClock.MEDIAN_KEPT_MS
        ? ClockReading.NO_MAJORITY
        : (int) (steadyMs - foundAtMs);
  }

  /**
   * Whether to go by the median and not by this host's clock. A clock that was found wrong has not
   * become right because the others have fallen silent, so that holds until it is set. An old
   * median also stands while some other node's clock still agrees with it.
   */
  boolean outvotes(long ownOffsetMs, long steadyMs) {
    boolean stands =
        ageMs(steadyMs) != ClockReading.NO_MAJORITY
            || (foundAtMs != MembershipTimeouts.NEVER
                && (RegionClock.agree(ownOffsetMs, judgedOffsetMs) || isSeconded(steadyMs)));
    return stands && !RegionClock.agree(ownOffsetMs, offsetMs());
  }

  private boolean isSeconded(long steadyMs) {
    return others.values().stream()
        .anyMatch(it -> it.fresh(steadyMs) && RegionClock.agree(it.offsetMs(), offsetMs()));
  }

  void heard(Address from, ClockReading theirs, long wallMs, long steadyMs) {
    if (!Member.sameProcess(from, self)) {
      note(Member.processOf(from), theirs.wallMs(), steadyMs);
    }
    int count = 0;
    offsetsMs[count++] = wallMs - steadyMs;
    for (HeardTime other : others.values()) {
      if (other.fresh(steadyMs)) {
        offsetsMs[count++] = other.offsetMs();
      }
    }
    if (count >= LEAST_CLOCKS) {
      Arrays.sort(offsetsMs, 0, count);
      median.set(steadyMs + offsetsMs[(count - 1) / 2], steadyMs);
      foundAtMs = steadyMs;
      judgedOffsetMs = wallMs - steadyMs;
    } else if (theirs.agreed() && isNewer(theirs, steadyMs)) {
      median.hear(theirs.seenMs(), steadyMs);
      foundAtMs = steadyMs - theirs.majorityAgeMs();
      judgedOffsetMs = wallMs - steadyMs;
    }
  }

  /** A message's time on the way is no part of the age, so an echo would seem newer by that. */
  private boolean isNewer(ClockReading theirs, long steadyMs) {
    return theirs.majorityAgeMs() < HeardTime.FRESH_MS
        ? theirs.majorityAgeMs() < ageMs(steadyMs)
        : foundAtMs == MembershipTimeouts.NEVER;
  }

  private void note(Address node, long theirWallMs, long steadyMs) {
    if (others.size() == MOST_OTHERS && !others.containsKey(node)) {
      others.values().removeIf(it -> !it.fresh(steadyMs));
    }
    if (others.size() < MOST_OTHERS || others.containsKey(node)) {
      others.computeIfAbsent(node, _ -> newcomer(steadyMs)).hear(theirWallMs, steadyMs);
    }
  }

  /** It starts from the median, since its first message too may have waited through a pause. */
  private HeardTime newcomer(long steadyMs) {
    HeardTime time = new HeardTime();
    if (ageMs(steadyMs) != ClockReading.NO_MAJORITY) {
      time.set(steadyMs + offsetMs(), steadyMs);
    }
    return time;
  }
}
