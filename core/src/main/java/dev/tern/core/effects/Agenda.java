package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.state.Effect.Reminder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One actor's reminders, and its one entry among the shard's {@link Alarms}. The alarm may be early
 * but never late, so putting a reminder off, as every update of an expiring actor does, writes no
 * key.
 */
final class Agenda {
  private static final long NO_ALARM = 0;

  private final Alarms alarms;
  private final ActorId id;
  private final Map<String, Reminder> byName = new HashMap<>();
  private final TreeSet<Reminder> byTime =
      new TreeSet<>(Comparator.comparingLong(Reminder::dueMs).thenComparing(Reminder::name));
  private long alarmMs = NO_ALARM;
  private long weightBytes;

  /** Of those added since the alarm was set. Older ones may be overdue, and wait for the alarm. */
  private long earliestAddedMs = Long.MAX_VALUE;

  Agenda(Alarms alarms, ActorId id) {
    this.alarms = alarms;
    this.id = id;
  }

  long weightBytes() {
    return weightBytes;
  }

  @Nullable Reminder find(String name) {
    return byName.get(name);
  }

  void add(Reminder reminder) {
    cancel(reminder.name());
    byName.put(reminder.name(), reminder);
    byTime.add(reminder);
    earliestAddedMs = Math.min(earliestAddedMs, reminder.dueMs());
    weightBytes += reminder.weightBytes();
  }

  void cancel(String name) {
    Reminder reminder = byName.remove(name);
    if (reminder != null) {
      byTime.remove(reminder);
      weightBytes -= reminder.weightBytes();
    }
  }

  void clear() {
    byName.clear();
    byTime.clear();
    weightBytes = 0;
  }

  /** The first reminder after one, or of all, if it is due. */
  @Nullable Reminder dueAfter(@Nullable Reminder passed, long wallMs) {
    return firstAfter(passed) instanceof Reminder it && it.dueMs() <= wallMs ? it : null;
  }

  @Nullable Reminder firstAfter(@Nullable Reminder passed) {
    return passed != null ? byTime.higher(passed) : byTime.isEmpty() ? null : byTime.first();
  }

  boolean hasAlarmAt(long wallMs) {
    return alarmMs == wallMs;
  }

  /** Sees to it that the alarm rings in time. The header must be saved in the same turn. */
  void keepAlarm() {
    if (byTime.isEmpty() || alarmMs == NO_ALARM || earliestAddedMs < alarmMs) {
      resetAlarm(1);
    }
  }

  /** Sets the alarm for the earliest reminder, but no sooner than a time. */
  void resetAlarm(long notBeforeMs) {
    clearAlarm();
    earliestAddedMs = Long.MAX_VALUE;
    if (!byTime.isEmpty()) {
      alarmMs = Math.max(byTime.first().dueMs(), notBeforeMs);
      alarms.set(id, alarmMs);
    }
  }

  void clearAlarm() {
    if (alarmMs != NO_ALARM) {
      alarms.clear(id, alarmMs);
      alarmMs = NO_ALARM;
    }
  }

  void read(Input in) {
    alarmMs = in.readVarLong();
    in.readList(Reminder::read).forEach(this::add);
    earliestAddedMs = Long.MAX_VALUE;
  }

  void write(Output out) {
    out.writeVarLong(alarmMs).writeList(byTime, Reminder::write);
  }
}
