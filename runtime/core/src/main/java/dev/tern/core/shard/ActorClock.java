package dev.tern.core.shard;

import dev.tern.core.port.Loop;

/**
 * The wall clock as an actor's owner reads it, for the actor's context and its reminders.
 *
 * <p>A step against the monotonic clock may be a mistake, a correction or the end of a suspend, and
 * only time tells which. Until it has lasted, this gives the earlier of the two times that it could
 * be, since a reminder that has fired cannot be taken back.
 */
public final class ActorClock {
  /** A step that has lasted this long is believed. */
  public static final long SETTLES_MS = 70_000;

  /** Anything less is believed at once. */
  private static final long LEAST_STEP_MS = 2000;

  private final Loop loop;

  /** Both are the wall clock less the monotonic one. */
  private long believedOffsetMs;

  private long seenOffsetMs;
  private long steppedAtMs;

  public ActorClock(Loop loop) {
    this.loop = loop;
    this.believedOffsetMs = loop.wallMs() - loop.millis();
    this.seenOffsetMs = believedOffsetMs;
  }

  public long nowMs() {
    long nowMs = look();
    return nowMs + Math.min(seenOffsetMs, believedOffsetMs);
  }

  /** Notices any step, and returns the monotonic time. Even an idle host must look now and then. */
  public long look() {
    long wallMs = loop.wallMs();
    long nowMs = loop.millis();
    long offsetMs = wallMs - nowMs;
    if (Math.abs(offsetMs - seenOffsetMs) >= LEAST_STEP_MS) {
      steppedAtMs = nowMs;
    }
    seenOffsetMs = offsetMs;
    if (Math.abs(offsetMs - believedOffsetMs) < LEAST_STEP_MS
        || nowMs - steppedAtMs >= SETTLES_MS) {
      believedOffsetMs = offsetMs;
    }
    return nowMs;
  }

  /** Whether the last reading may have been behind the true time, by any amount. */
  public boolean inDoubt() {
    return seenOffsetMs != believedOffsetMs;
  }
}
