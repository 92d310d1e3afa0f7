package dev.tern.core.cluster;

/**
 * A time that other machines tell, carried on by this loop's monotonic clock. A message that was
 * held up tells too early a time, and never too late a one. So a later time is taken at once, and a
 * much earlier one only if it goes on being told.
 */
final class HeardTime {
  /** Many heartbeats. */
  static final long FRESH_MS = 3000;

  private static final long EARLIER_FOR_MS = 1500;

  private long offsetMs;
  private long heardAtMs = MembershipTimeouts.NEVER;
  private long earlierSinceMs = MembershipTimeouts.NEVER;

  /** The time less the monotonic clock. */
  long offsetMs() {
    return offsetMs;
  }

  boolean fresh(long steadyMs) {
    return steadyMs - heardAtMs <= FRESH_MS;
  }

  void hear(long theirMs, long steadyMs) {
    boolean muchEarlier =
        heardAtMs != MembershipTimeouts.NEVER
            && theirMs <= steadyMs + offsetMs - RegionClock.LEAST_STEP_MS;
    if (muchEarlier && earlierSinceMs == MembershipTimeouts.NEVER) {
      earlierSinceMs = steadyMs;
    }
    if (!muchEarlier || steadyMs - earlierSinceMs >= EARLIER_FOR_MS) {
      set(theirMs, steadyMs);
    }
    heardAtMs = steadyMs;
  }

  /** Takes a time that no message has carried. */
  void set(long timeMs, long steadyMs) {
    offsetMs = timeMs - steadyMs;
    heardAtMs = steadyMs;
    earlierSinceMs = MembershipTimeouts.NEVER;
  }
}
