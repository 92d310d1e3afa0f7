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

  /** Removes and returns the earliest reminder, if it is due. */
  @Nullable Reminder takeDue(long wallMs) {
    if (byTime.isEmpty() || byTime.first().dueMs() > wallMs) {
      return null;
    }
    Reminder due = byTime.first();
    cancel(due.name());
    return due;
  }

  boolean hasAlarmAt(long wallMs) {
    return alarmMs == wallMs;
  }

  /** Sees to it that the alarm rings in time. The header must be saved in the same turn. */
  void keepAlarm() {
    if (byTime.isEmpty() || alarmMs == NO_ALARM || byTime.first().dueMs() < alarmMs) {
      resetAlarm(1);
    }
  }

  /** Sets the alarm for the earliest reminder, but no sooner than a time. */
  void resetAlarm(long notBeforeMs) {
    clearAlarm();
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
  }

  void write(Output out) {
    out.writeVarLong(alarmMs).writeList(byTime, Reminder::write);
  }
}
