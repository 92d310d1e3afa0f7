package dev.tern.core.cluster;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;

/**
 * The time that actors see, and that calls are dated by. It is this host's wall clock, unless most
 * nodes agree on another time; see {@link ClockMajority}.
 *
 * <p>A step of that time against the monotonic clock may be a mistake, a correction or the end of a
 * suspend, and only waiting tells which. Until it has lasted, actors are given the earlier of the
 * two times that it could be, since a reminder that has fired cannot be taken back.
 */
public final class RegionClock {
  /** A step that has lasted this long is believed. */
  public static final long SETTLES_MS = 70_000;

  /** Clocks that differ by less agree, and a smaller step is believed at once. */
  static final long LEAST_STEP_MS = 2000;

  private final Loop loop;
  private final ClockMajority majority;

  /** Both are a wall clock less the monotonic one. */
  private long believedOffsetMs;

  private long seenOffsetMs;
  private long steppedAtMs;
  private boolean hadMajority;

  RegionClock(Loop loop, Address self) {
    this.loop = loop;
    this.majority = new ClockMajority(self);
    this.believedOffsetMs = loop.wallMs() - loop.millis();
    this.seenOffsetMs = believedOffsetMs;
  }

  /** For an actor's context and its reminders. */
  public long nowMs() {
    long steadyMs = loop.millis();
    look(steadyMs, loop.wallMs());
    return steadyMs + Math.min(seenOffsetMs, believedOffsetMs);
  }

  /** Whether the last {@link #nowMs} may have been behind the true time, by any amount. */
  public boolean inDoubt() {
    return seenOffsetMs != believedOffsetMs;
  }

  /** What to tell another node. Heartbeats ask for it, so even an idle host notices a step. */
  ClockReading read() {
    long steadyMs = loop.millis();
    long wallMs = loop.wallMs();
    look(steadyMs, wallMs);
    return new ClockReading(
        wallMs, steadyMs + seenOffsetMs, majority.ageMs(steadyMs), steadyMs + believedOffsetMs);
  }

  void heard(Address from, ClockReading theirs) {
    long steadyMs = loop.millis();
    long wallMs = loop.wallMs();
    majority.heard(from, theirs, wallMs, steadyMs);
    look(steadyMs, wallMs);
    // A machine that wakes from a suspend need not wait for a time that the others never doubted.
    if (theirs.agreed() && agree(theirs.believedMs(), steadyMs + seenOffsetMs)) {
      believedOffsetMs = seenOffsetMs;
    }
  }

  private void look(long steadyMs, long wallMs) {
    boolean hasMajority = majority.ageMs(steadyMs) != ClockReading.NO_MAJORITY;
    long offsetMs = wallMs - steadyMs;
    // The own clock is the finer one, since no network lies in between.
    if (hasMajority && !agree(offsetMs, majority.offsetMs())) {
      offsetMs = majority.offsetMs();
    }
    if (!agree(offsetMs, seenOffsetMs)) {
      steppedAtMs = steadyMs;
    }
    seenOffsetMs = offsetMs;
    if (agree(offsetMs, believedOffsetMs)
        || steadyMs - steppedAtMs >= SETTLES_MS
        || (hasMajority && !hadMajority)) {
      believedOffsetMs = offsetMs;
    }
    hadMajority = hasMajority;
  }

  private static boolean agree(long oneMs, long otherMs) {
    return Math.abs(oneMs - otherMs) < LEAST_STEP_MS;
  }
}
