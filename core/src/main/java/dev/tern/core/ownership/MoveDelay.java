package dev.tern.core.ownership;

/**
 * Puts off an actor's handover for a moment while its tasks have updates that only this region can
 * repeat. It only spares them a retry, and the way back here.
 */
final class MoveDelay {
  /** Over before a {@link Search} asks again, so that the call which asked is answered in time. */
  private static final long LONGEST_MS = 500;

  private int tasks;
  private long untilMs = Long.MAX_VALUE;

  void add() {
    tasks++;
  }

  void remove() {
    if (--tasks == 0) {
      untilMs = Long.MAX_VALUE;
    }
  }

  /** Whether a move that is asked for now should be left for when it is asked for again. */
  boolean putsOff(long nowMs) {
    if (tasks > 0) {
      untilMs = Math.min(untilMs, nowMs + LONGEST_MS);
    }
    return tasks > 0 && nowMs < untilMs;
  }
}
