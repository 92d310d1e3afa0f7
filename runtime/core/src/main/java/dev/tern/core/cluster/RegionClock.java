package dev.tern.core.cluster;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The time that actors see. It is this host's wall clock, unless most nodes agree on another time;
 * see {@link ClockMajority}.
 *
 * <p>A step of that time against the monotonic clock may be a mistake, a correction or the end of a
 * suspend, and only waiting tells which. Until it has lasted, actors are given the earlier of the
 * two times that it could be, since a reminder that has fired cannot be taken back.
 *
 * <p>While many clocks differ, the median depends on which were heard last, and may never rest. So
 * as much of a step is believed as has lasted, whatever came and went beyond it.
 */
public final class RegionClock {
  /** A step that has lasted this long is believed. */
  public static final long SETTLES_MS = 70_000;

  /** A median outlasts its nodes by this long, so that one may be down while another is wrong. */
  public static final long MEDIAN_KEPT_MS = 10 * 60_000;

  /** Clocks that differ by less agree, and a smaller step is believed at once. */
  static final long LEAST_STEP_MS = 2000;

  /** Nodes mostly see a leap themselves, so only some readings carry the leaps. */
  private static final long LEAPS_EVERY_MS = 10_000;

  private static final long LEAPS_FOR_MS = 1200;

  private final Loop loop;
  private final ClockMajority majority;
  private final CallClock calls = new CallClock();

  /** Each is a wall clock less the monotonic one. */
  private long ownOffsetMs;

  private long believedOffsetMs;

  private long seenOffsetMs;
  private long steppedAtMs;
  private long lookedAtWallMs;
  private boolean hadMajority;

  /** Since when no offset has been believed, and the range of those seen. It may be empty. */
  private long doubtedSinceMs;

  private long leastSeenOffsetMs = Long.MAX_VALUE;
  private long mostSeenOffsetMs = Long.MIN_VALUE;

  RegionClock(Loop loop, Address self) {
    this.loop = loop;
    this.majority = new ClockMajority(self);
    this.believedOffsetMs = loop.wallMs() - loop.millis();
    this.seenOffsetMs = believedOffsetMs;
    calls.follow(believedOffsetMs, loop.millis());
  }

  public CallClock calls() {
    return calls;
  }

  /**
   * For an actor's context and its reminders. Unless the wall clock has leapt, it reads no other.
   */
  public long nowMs() {
    long wallMs = loop.wallMs();
    if (wallMs < lookedAtWallMs || !agree(wallMs, lookedAtWallMs)) {
      look(loop.millis(), wallMs);
    }
    return wallMs - ownOffsetMs + Math.min(seenOffsetMs, believedOffsetMs);
  }

  /** Whether the last {@link #nowMs} may have been behind the true time, by any amount. */
  public boolean inDoubt() {
    return seenOffsetMs != believedOffsetMs;
  }

  /** How far the believed time is ahead of the last {@link #nowMs}, for a step back in doubt. */
  public long heldBackMs() {
    return Math.max(0, believedOffsetMs - seenOffsetMs);
  }

  /** What to tell another node. Heartbeats ask for it, so even an idle host notices a step. */
  ClockReading read() {
    return reading(Math.floorMod(loop.millis(), LEAPS_EVERY_MS) < LEAPS_FOR_MS);
  }

  /** The same for a node that has been out of reach, and must hear of leaps at once. */
  ClockReading readWithLeaps() {
    return reading(true);
  }

  private ClockReading reading(boolean withLeaps) {
    long steadyMs = loop.millis();
    long wallMs = loop.wallMs();
    look(steadyMs, wallMs);
    return new ClockReading(
        wallMs,
        steadyMs + seenOffsetMs,
        majority.ageMs(steadyMs),
        steadyMs + believedOffsetMs,
        calls.floorMs(steadyMs),
        calls.dateMs(steadyMs),
        withLeaps ? calls.leaps() : DateLeaps.NONE);
  }

  /** Whether three or more clocks were behind the last reading. */
  boolean agreed() {
    return hadMajority;
  }

  /** A reading that is not {@code timely} may have been long on its way, and has no vote. */
  void heard(Address from, @Nullable ClockReading theirs, boolean timely) {
    if (theirs == null) {
      return;
    }
    long steadyMs = loop.millis();
    long wallMs = loop.wallMs();
    if (timely) {
      majority.heard(from, theirs, wallMs, steadyMs);
    }
    look(steadyMs, wallMs);
    // A machine that wakes from a suspend need not wait for a time that the others never doubted.
    if (theirs.agreed() && agree(theirs.believedMs(), steadyMs + seenOffsetMs)) {
      believe(seenOffsetMs, steadyMs);
    }
    calls.heard(theirs, hadMajority, steadyMs);
  }

  private void look(long steadyMs, long wallMs) {
    boolean hasMajority = majority.ageMs(steadyMs) != ClockReading.NO_MAJORITY;
    lookedAtWallMs = wallMs;
    ownOffsetMs = wallMs - steadyMs;
    // The own clock is the finer one, since no network lies in between.
    long offsetMs = majority.outvotes(ownOffsetMs, steadyMs) ? majority.offsetMs() : ownOffsetMs;
    if (!agree(offsetMs, seenOffsetMs)) {
      steppedAtMs = steadyMs;
    }
    seenOffsetMs = offsetMs;
    if (agree(offsetMs, believedOffsetMs)
        || steadyMs - steppedAtMs >= SETTLES_MS
        || (hasMajority && !hadMajority)) {
      believe(offsetMs, steadyMs);
    } else {
      doubt(offsetMs, steadyMs);
    }
    hadMajority = hasMajority;
  }

  private void doubt(long offsetMs, long steadyMs) {
    if (leastSeenOffsetMs > mostSeenOffsetMs) {
      doubtedSinceMs = steadyMs;
    }
    leastSeenOffsetMs = Math.min(leastSeenOffsetMs, offsetMs);
    mostSeenOffsetMs = Math.max(mostSeenOffsetMs, offsetMs);
    if (steadyMs - doubtedSinceMs >= SETTLES_MS) {
      believe(Math.clamp(believedOffsetMs, leastSeenOffsetMs, mostSeenOffsetMs), steadyMs);
    }
  }

  private void believe(long offsetMs, long steadyMs) {
    believedOffsetMs = offsetMs;
    leastSeenOffsetMs = Long.MAX_VALUE;
    mostSeenOffsetMs = Long.MIN_VALUE;
    calls.follow(offsetMs, steadyMs);
  }

  static boolean agree(long oneMs, long otherMs) {
    return Math.abs(oneMs - otherMs) < LEAST_STEP_MS;
  }
}
