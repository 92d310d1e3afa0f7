package dev.tern.core.effects;

import dev.tern.api.Recurrence;
import dev.tern.core.ActorId;
import dev.tern.core.state.Effect.Reminder;

/**
 * When one actor is woken for a reminder that is {@linkplain Recurrence.Deferred deferred}. Nothing
 * is deferred at a multi-instance actor, whose copies answer without asking whether any is due.
 */
record Deferral(ActorId actor, boolean isShared) {
  static final long NEVER = Long.MAX_VALUE;

  private static final long DAY_MS = 86_400_000;

  /** Whole seconds later, so that the alarms of a crowd still come as crowds, and give way. */
  long alarmMsOf(Reminder it, long onTimeMs) {
    if (!(it.schedule() instanceof Recurrence.Deferred deferred) || isShared) {
      return onTimeMs;
    }
    if (deferred.isLazy()) {
      return NEVER;
    }
    long drawn = actor.digest() + it.name().hashCode();
    return onTimeMs + 1000 * Math.floorMod(drawn, Math.max(1, deferred.spread().toSeconds()));
  }

  boolean isLazy(Reminder it) {
    return !isShared && it.schedule() instanceof Recurrence.Deferred deferred && deferred.isLazy();
  }

  /**
   * Whether a lazy one was dated by a clock that was far ahead. It has no alarm for {@link
   * MisdatedAlarms} to find, so each call asks, and this must be cheap.
   */
  boolean isMisdated(Reminder it, long nowMs) {
    if (!(it.schedule() instanceof Recurrence.Deferred deferred && deferred.isLazy())) {
      return false;
    }
    long leastMs = deferred.times() instanceof Recurrence.FixedRate ? 0 : DAY_MS;
    return !isShared && it.dueMs() - nowMs > leastMs && CalendarTimes.isMisdated(it, nowMs);
  }
}
