package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.Effect.Reminder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One actor's reminders, and its one entry among the shard's {@link ReminderIndex}. The alarm may
 * be early but never late, so putting a reminder off, as every update of an expiring actor does,
 * writes no key.
 */
final class Reminders {
  private static final long NO_ALARM = 0;

  private final Shard shard;
  private final ReminderIndex alarms;
  private final ActorId id;
  private final Map<String, Reminder> byName = new HashMap<>();
  private final TreeSet<Reminder> byTime =
      new TreeSet<>(Comparator.comparingLong(Reminder::dueMs).thenComparing(Reminder::name));
  private long alarmMs = NO_ALARM;
  private long weightBytes;

  /** Of those added since the alarm was set. Older ones may be overdue, and wait for the alarm. */
  private long earliestAddedMs = Long.MAX_VALUE;

  Reminders(EffectsContext post, ActorId id) {
    this.shard = post.shard();
    this.alarms = post.alarms();
    this.id = id;
  }

  long weightBytes() {
    return weightBytes;
  }

  @Nullable Reminder find(String name) {
    return byName.get(name);
  }

  /** Adds what an update asked for. If the clock may be behind, the delay is also counted down. */
  void set(Reminder asked) {
    if (shard.site().regionClock().inDoubt()) {
      add(asked.withTermEnd(shard.clock().nowMs() + asked.termEndMs()));
      // Or the next host's clock would start from long before the term began.
      shard.meta().saveClockIfAheadS(1);
    } else {
      add(asked.withTermEnd(Reminder.NO_TERM));
    }
  }

  /** Puts back a reminder that was taken as due, and says so, if its term has yet to end. */
  boolean putOffIfEarly(Reminder due, long wallMs) {
    long nowMs = shard.clock().nowMs();
    boolean early = nowMs < due.termEndMs();
    if (early) {
      add(
          new Reminder(
              due.name(), wallMs + due.termEndMs() - nowMs, due.termEndMs(), due.letter()));
    }
    return early;
  }

  /** Restates the terms on this shard's clock. The shift is in whole seconds, so one is added. */
  void shiftClock(long byS) {
    for (Reminder it : List.copyOf(byTime)) {
      if (it.termEndMs() != Reminder.NO_TERM) {
        add(it.withTermEnd(it.termEndMs() + 1000 * (byS + 1)));
      }
    }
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
