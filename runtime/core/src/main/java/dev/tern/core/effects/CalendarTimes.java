package dev.tern.core.effects;

import dev.tern.api.Recurrence;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.StoredState;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Has each time of a calendar's reminder come once, however often the reminder is set again. An
 * update works out the first time from when it was accepted, and may be ordered after that has
 * fired.
 */
final class CalendarTimes {
  /** Starts the stored name of one that has been cancelled, and only says how far it had come. */
  private static final String CANCELLED = Reminder.RESERVED + "cancelled:";

  private static final int MOST_CANCELLED = 64;

  private final boolean hasCopies;
  private final SequencedMap<String, Reminder> cancelled = new LinkedHashMap<>(0);

  /** Only the updates of copies can be ordered late. */
  CalendarTimes(boolean hasCopies) {
    this.hasCopies = hasCopies;
  }

  /** What to set in place of {@code present}, the reminder that has the name now. */
  Reminder toSet(Reminder asked, @Nullable Reminder present, long nowMs) {
    if (!isOfCalendar(asked)) {
      return asked;
    }
    Reminder ended = cancelled.remove(CANCELLED + asked.name());
    Reminder earlier = present != null && isOfCalendar(present) ? present : ended;
    Reminder next = asked;
    while (earlier != null && next.dueMs() <= nowMs && hasPassed(earlier, next.dueMs())) {
      next = next.nextAfter(next.dueMs());
    }
    return present != null
            && Objects.equals(present.schedule(), asked.schedule())
            && present.dueMs() < next.dueMs()
        ? new Reminder(
            asked.name(), present.dueMs(), Reminder.NO_TERM, asked.letter(), asked.schedule())
        : next;
  }

  void noteCancelled(Reminder it) {
    if (hasCopies && isOfCalendar(it)) {
      String name = CANCELLED + it.name();
      Send bare = new Send(it.letter().to(), it.letter().method(), StoredState.NO_BYTES, null, "");
      cancelled.putLast(
          name, new Reminder(name, it.dueMs(), Reminder.NO_TERM, bare, it.schedule()));
      if (cancelled.size() > MOST_CANCELLED) {
        cancelled.pollFirstEntry();
      }
    }
  }

  /** What to store among the actor's reminders. */
  Collection<Reminder> stored() {
    return cancelled.values();
  }

  /** Takes up one of those, or returns false if it is a true reminder. */
  boolean restore(Reminder stored) {
    boolean isCancelled = stored.name().startsWith(CANCELLED);
    if (isCancelled) {
      cancelled.put(stored.name(), stored);
    }
    return isCancelled;
  }

  void clear() {
    cancelled.clear();
  }

  private static boolean isOfCalendar(Reminder it) {
    return it.schedule() != null && !(it.schedule() instanceof Recurrence.FixedRate);
  }

  private static boolean hasPassed(Reminder earlier, long timeMs) {
    return timeMs < earlier.dueMs() && earlier.nextAfter(timeMs - 1).dueMs() == timeMs;
  }
}
