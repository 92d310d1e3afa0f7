package dev.tern.core.effects;

import dev.tern.api.Recurrence;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Reminder.Phase;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.StoredState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Has each time of a calendar's reminder come once, however often the reminder is set again. An
 * update works out the first time from when it was accepted, and may be ordered after that has
 * fired. A reminder that has ever fired has had all its times before the one that it waits for.
 */
final class CalendarTimes {
  /** Starts the stored name of one that has ended, and only says how far it had come. */
  private static final String ENDED = Reminder.RESERVED + "cancelled:";

  private static final long KEPT_MS = Duration.ofDays(7).toMillis();
  private static final int MOST_KEPT_BYTES = ActorEffects.ROOM_BYTES / 2;

  /** For each name, one of each schedule. What ended first comes first. */
  private final SequencedMap<String, List<Reminder>> ended = new LinkedHashMap<>(0);

  /** The updates in hand have cancelled or replaced these, and may yet set them again. */
  private final Map<String, Reminder> justEnded = new HashMap<>(0);

  private long keptBytes;

  /**
   * What to set for one that was asked for, once any that had its name {@link #noteEnded ended}.
   */
  Reminder toSet(Reminder asked, long nowMs) {
    if (!isOfCalendar(asked)) {
      return asked;
    }
    String key = ENDED + asked.name();
    Reminder next = asked.in(Phase.UNFIRED);
    while (hasFired(key, next.dueMs(), nowMs)) {
      next = next.nextAfter(next.dueMs());
    }
    if (justEnded.get(asked.name()) instanceof Reminder before && before.dueMs() <= next.dueMs()) {
      if (haveOneSchedule(before, asked) && before.phase() != Phase.UNFIRED) {
        forget(key, before);
        return asked.dueAt(before.dueMs());
      }
      if (haveOneSchedule(before, asked) || isTimeOf(asked, before.dueMs())) {
        return next.dueAt(before.dueMs());
      }
    }
    return next;
  }

  /** Takes a reminder that is being cancelled or replaced. */
  void noteEnded(Reminder it, long nowMs) {
    if (!isOfCalendar(it)) {
      return;
    }
    justEnded.merge(it.name(), it, (one, other) -> one.dueMs() <= nowMs ? one : other);
    if (it.phase() != Phase.UNFIRED) {
      Send bare = new Send(it.letter().to(), it.letter().method(), StoredState.NO_BYTES, null);
      keep(new Reminder(ENDED + it.name(), it.dueMs(), Reminder.NO_TERM, bare, it.schedule()));
    }
  }

  /** Call this once all that the updates in hand asked for has been taken up. */
  void endUpdates(long nowMs) {
    justEnded.clear();
    while (!ended.isEmpty()
        && ended.firstEntry().getValue().getFirst() instanceof Reminder oldest
        && (keptBytes > MOST_KEPT_BYTES || nowMs - oldest.dueMs() > KEPT_MS)) {
      forget(oldest.name(), oldest);
    }
  }

  /** What to store among the actor's reminders. */
  List<Reminder> stored() {
    return ended.isEmpty() ? List.of() : ended.values().stream().flatMap(List::stream).toList();
  }

  /** Takes up one of those, or returns false if it is a true reminder. */
  boolean restore(Reminder stored) {
    boolean hasEnded = stored.name().startsWith(ENDED);
    if (hasEnded) {
      keep(stored);
    }
    return hasEnded;
  }

  void clear() {
    ended.clear();
    justEnded.clear();
    keptBytes = 0;
  }

  private void keep(Reminder it) {
    forget(it.name(), it);
    List<Reminder> ofName = ended.getOrDefault(it.name(), new ArrayList<>(1));
    ofName.add(it);
    ended.putLast(it.name(), ofName);
    keptBytes += it.weightBytes();
  }

  private void forget(String key, Reminder like) {
    List<Reminder> ofName = ended.getOrDefault(key, List.of());
    for (int i = ofName.size() - 1; i >= 0; i--) {
      if (haveOneSchedule(ofName.get(i), like)) {
        keptBytes -= ofName.remove(i).weightBytes();
      }
    }
    if (ofName.isEmpty()) {
      ended.remove(key);
    }
  }

  private boolean hasFired(String key, long timeMs, long nowMs) {
    return ended.getOrDefault(key, List.of()).stream()
        .anyMatch(it -> timeMs < it.dueMs() && isTimeOf(it, timeMs) && !isMisdated(it, nowMs));
  }

  /** Whether only a clock that was far ahead can have put it off so long. One time may be early. */
  static boolean isMisdated(Reminder repeating, long nowMs) {
    Reminder next = repeating.nextAfter(nowMs);
    return next.dueMs() < repeating.dueMs()
        && next.nextAfter(next.dueMs()).dueMs() < repeating.dueMs();
  }

  private static boolean isOfCalendar(Reminder it) {
    return it.schedule() != null && !(it.schedule().times() instanceof Recurrence.FixedRate);
  }

  private static boolean haveOneSchedule(Reminder one, Reminder other) {
    return Objects.requireNonNull(one.schedule())
        .times()
        .equals(Objects.requireNonNull(other.schedule()).times());
  }

  private static boolean isTimeOf(Reminder it, long timeMs) {
    return it.nextAfter(timeMs - 1).dueMs() == timeMs;
  }
}
