package dev.tern.core.effects;

import dev.tern.api.Instances;
import dev.tern.api.Recurrence;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.Effect.Reminder;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One actor's reminders, and its one entry among the shard's {@link ReminderIndex}. The alarm may
 * be early but never late, so putting a reminder off, as every update of an expiring actor does,
 * writes no key.
 *
 * <p>An actor that has a tick has no alarm. It stays in memory, where a timer stands in for that,
 * and its mark in the outbox has the next owner of its shard wake it at once. That is only while it
 * has {@link TimerRoom}, which it asks for at each update. With none, it has an alarm.
 */
final class Reminders {
  static final long NONE_OWED = Long.MAX_VALUE;

  private static final long NO_ALARM = 0;

  /** A tick waits out a step back of the clock that is smaller than this. */
  private static final long CLOCK_SLACK_MS = 100;

  /** A tick that has an alarm fires no more often than this, since each firing may cost a load. */
  private static final long SHORTEST_ALARM_PERIOD_MS = 1000;

  private final Shard shard;
  private final TimerRoom room;
  private final CalendarTimes calendar = new CalendarTimes();
  private final ReminderIndex alarms;
  private final ActorId id;
  private final Deferral deferral;
  private final Map<String, Reminder> byName = new HashMap<>();
  private final TreeSet<Reminder> byTime =
      new TreeSet<>(Comparator.comparingLong(Reminder::dueMs).thenComparing(Reminder::name));
  private final Map<String, Reminder> ticks = new LinkedHashMap<>(0);

  /** Those that repeat, and are no ticks. */
  private final Map<String, Reminder> repeating = new LinkedHashMap<>(0);

  /** The leases of presence that have a time. */
  private final Map<String, Reminder> leases = new LinkedHashMap<>(0);

  private final Runnable onDue;
  private @Nullable ReminderPass firing;
  private Loop.@Nullable Timer timer;
  private long timerMs = NO_ALARM;
  private long alarmMs = NO_ALARM;
  private long weightBytes;
  private int deferredCount;

  /** Those that are due could not run, and are not tried before this. */
  private long putOffUntilMs;

  private long lookedAtClockMs = Long.MAX_VALUE;

  /** Of those added since the alarm was set. Older ones may be overdue, and wait for the alarm. */
  private long earliestAddedMs = Long.MAX_VALUE;

  /** {@code onDue} is to the timer what its ringing is to an alarm. */
  Reminders(EffectsContext post, ActorType<?> type, ActorId id, TimerRoom room, Runnable onDue) {
    this.deferral = new Deferral(id, type.instances() == Instances.MULTI);
    this.room = room;
    this.onDue = onDue;
    this.shard = post.shard();
    this.alarms = post.alarms();
    this.id = id;
  }

  long weightBytes() {
    return weightBytes;
  }

  /** The earliest first. */
  Collection<Reminder> all() {
    return Collections.unmodifiableCollection(byTime);
  }

  /** Those come last, and need no alarm. */
  boolean hasHeldLeases() {
    return !byTime.isEmpty() && byTime.last().phase() == Reminder.Phase.HELD;
  }

  @Nullable Reminder find(String name) {
    return byName.get(name);
  }

  /** Adds what an update asked for. If the clock may be behind, the delay is also counted down. */
  void set(Reminder asked) {
    cancel(asked.name());
    if (asked.schedule() == null && shard.host().regionClock().inDoubt()) {
      add(asked.withTermEnd(shard.clock().nowMs() + asked.termEndMs()));
      // Or the next host's clock would start from long before the term began.
      shard.meta().saveClockIfAheadS(1);
    } else {
      long nowMs = shard.host().regionClock().nowMs();
      add(calendar.toSet(asked.withTermEnd(Reminder.NO_TERM), nowMs));
    }
    if (asked.isTick() && alarmMs != NO_ALARM) {
      // The alarm must give way to the timer, if there is room for that.
      earliestAddedMs = Long.MIN_VALUE;
    }
  }

  /** Call this once all that some updates asked for has been set or cancelled. */
  void endUpdates() {
    calendar.endUpdates(shard.host().regionClock().nowMs());
    keepAlarm();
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
    remove(reminder.name());
    byName.put(reminder.name(), reminder);
    byTime.add(reminder);
    if (reminder.isTick()) {
      ticks.put(reminder.name(), reminder);
    } else if (reminder.schedule() != null) {
      repeating.put(reminder.name(), reminder);
      // The alarm must be set anew, to bear the date by which this one's time was worked out.
      earliestAddedMs = Long.MIN_VALUE;
    } else if (PresenceLeases.isLease(reminder) && reminder.phase() != Reminder.Phase.HELD) {
      leases.put(reminder.name(), reminder);
      earliestAddedMs = Long.MIN_VALUE;
    }
    earliestAddedMs = Math.min(earliestAddedMs, reminder.dueMs());
    weightBytes += reminder.weightBytes();
    deferredCount += reminder.isDeferred() ? 1 : 0;
    if (firing != null) {
      firing.added(reminder);
    }
  }

  void cancel(String name) {
    if (find(name) instanceof Reminder it) {
      calendar.noteEnded(it, shard.host().regionClock().nowMs());
      remove(name);
    }
  }

  private void remove(String name) {
    Reminder reminder = byName.remove(name);
    if (reminder != null) {
      byTime.remove(reminder);
      ticks.remove(name);
      repeating.remove(name);
      leases.remove(name);
      weightBytes -= reminder.weightBytes();
      deferredCount -= reminder.isDeferred() ? 1 : 0;
    }
  }

  /** Drops them all. A task that sleeps among them has begun, so someone must take it. */
  void clear(Consumer<Reminder> takeSleeper) {
    byTime.stream().filter(ActorTasks::isSleeper).forEach(takeSleeper);
    byName.clear();
    byTime.clear();
    ticks.clear();
    repeating.clear();
    leases.clear();
    calendar.clear();
    deferredCount = 0;
    weightBytes = 0;
  }

  /** The first reminder after one, or of all, if it is due. */
  @Nullable Reminder dueAfter(@Nullable Reminder passed, long wallMs) {
    return firstAfter(passed) instanceof Reminder it && it.dueMs() <= wallMs ? it : null;
  }

  @Nullable Reminder firstAfter(@Nullable Reminder passed) {
    return passed != null ? byTime.higher(passed) : byTime.isEmpty() ? null : byTime.first();
  }

  /** Whether a reminder must run before a turn at this time. */
  boolean anyOwed(long nowMs) {
    return owedFromMs(nowMs, true) != NONE_OWED
        || (deferredCount > 0
            && nowMs >= putOffUntilMs
            && repeating.values().stream().anyMatch(it -> deferral.isMisdated(it, nowMs)));
  }

  /**
   * The first time at which a turn must wait for a reminder, or {@link #NONE_OWED} if that is after
   * {@code byMs}. One that could not run has put its alarm off, and holds nobody up until then.
   */
  long owedFromMs(long byMs, boolean ticksToo) {
    long ringsMs = runsOnTimer() ? timerMs : alarmMs;
    if (ringsMs - SHORTEST_ALARM_PERIOD_MS > byMs && deferredCount == 0) {
      return NONE_OWED;
    }
    long owedMs = NONE_OWED;
    for (Reminder it = dueAfter(null, byMs);
        it != null && it.dueMs() < owedMs;
        it = dueAfter(it, byMs)) {
      long notBeforeMs =
          it.isDeferred() ? putOffUntilMs : ringsMs - (runsOnTimer() ? 0 : alarmLateMs(it));
      if ((ticksToo || !it.isTick()) && notBeforeMs <= byMs) {
        owedMs = Math.min(owedMs, Math.max(it.dueMs(), notBeforeMs));
      }
    }
    return owedMs;
  }

  /** Whether it wakes nobody, and runs only ahead of another turn. */
  boolean isLazy(Reminder it) {
    return deferral.isLazy(it);
  }

  /**
   * Whether an earlier build has deferred what this one does not, as for a type of one instance.
   */
  boolean lacksAlarm() {
    return deferredCount > 0
        && deferral.isShared()
        && !runsOnTimer()
        && (alarmMs == NO_ALARM || alarmMs > firstAlarmMs());
  }

  /** Sets who is told of each reminder that is added. */
  void tellAdditions(@Nullable ReminderPass pass) {
    firing = pass;
  }

  boolean hasAlarmAt(long wallMs) {
    return alarmMs == wallMs;
  }

  /** Sees to it that the alarm rings in time. The header must be saved in the same turn. */
  void keepAlarm() {
    long ringsMs = runsOnTimer() ? timerMs : alarmMs;
    if (byTime.isEmpty()
        || ringsMs == NO_ALARM
        || earliestAddedMs < ringsMs
        || (runsOnTimer() && !room.claim())) {
      resetAlarm(1);
    }
  }

  /** Sets the alarm for the earliest reminder, but no sooner than a time. */
  void resetAlarm(long notBeforeMs) {
    putOffUntilMs = notBeforeMs;
    clearAlarm();
    if (!repeating.isEmpty()) {
      pullBackRepeating(shard.host().regionClock().nowMs());
    }
    if (!leases.isEmpty()) {
      pullBackLeases(shard.host().regionClock().nowMs());
    }
    if (!ticks.isEmpty() && room.claim()) {
      startTimer(Math.max(byTime.first().dueMs(), notBeforeMs));
    } else if (firstAlarmMs() != Deferral.NEVER) {
      if (!ticks.isEmpty()) {
        pullBackTicks(shard.host().regionClock().nowMs());
        shard.host().stats().add(HostStats.Event.TICK_PUT_AWAY);
      }
      alarmMs = Math.max(firstAlarmMs(), notBeforeMs);
      alarms.set(id, alarmMs, !repeating.isEmpty() || !ticks.isEmpty() || !leases.isEmpty());
    }
    earliestAddedMs = Long.MAX_VALUE;
  }

  private long firstAlarmMs() {
    long firstMs = Deferral.NEVER;
    for (Reminder it : byTime) {
      if (it.dueMs() >= firstMs || it.phase() == Reminder.Phase.HELD) {
        break;
      }
      firstMs = Math.min(firstMs, deferral.alarmMsOf(it, it.dueMs() + alarmLateMs(it)));
    }
    return firstMs;
  }

  private static long alarmLateMs(Reminder it) {
    return it.schedule() instanceof Recurrence.FixedRate(Duration period)
        ? Math.max(0, SHORTEST_ALARM_PERIOD_MS - period.toMillis())
        : 0;
  }

  /**
   * Undoes the work of a clock that was ahead. One time may be skipped, since it is the one that
   * has just fired early.
   */
  private void pullBackRepeating(long nowMs) {
    if (shard.host().regionClock().inDoubt()) {
      return;
    }
    boolean clockMayHaveGoneBack = nowMs < lookedAtClockMs;
    lookedAtClockMs = nowMs;
    if (!clockMayHaveGoneBack) {
      return;
    }
    for (Reminder it : List.copyOf(repeating.values())) {
      if (CalendarTimes.isMisdated(it, nowMs)) {
        add(it.nextAfter(nowMs));
      }
    }
  }

  /** One that lies further ahead than any can was dated by a clock that was ahead of this. */
  private void pullBackLeases(long nowMs) {
    for (Reminder it : List.copyOf(leases.values())) {
      if (it.dueMs() > nowMs + 2 * PresenceLeases.TERM_MS) {
        add(it.dueAt(nowMs + PresenceLeases.TERM_MS).in(it.phase()));
      }
    }
  }

  /** Whether a tick keeps the actor in memory. */
  boolean runsOnTimer() {
    return !ticks.isEmpty() && alarmMs == NO_ALARM;
  }

  /** Starts the timer of an actor that has just been read, if it needs one. */
  void keepTicking() {
    if (runsOnTimer() && timerMs == NO_ALARM) {
      startTimer(byTime.first().dueMs());
    }
  }

  /** If the clock has gone back, as it may in a move, ticks go on from where it now is. */
  private boolean pullBackTicks(long nowMs) {
    boolean any = false;
    for (Reminder tick : List.copyOf(ticks.values())) {
      if (tick.nextAfter(nowMs + CLOCK_SLACK_MS).dueMs() < tick.dueMs()) {
        add(tick.nextAfter(nowMs));
        any = true;
      }
    }
    return any;
  }

  private void startTimer(long atMs) {
    long nowMs = shard.host().regionClock().nowMs();
    timerMs = pullBackTicks(nowMs) ? byTime.first().dueMs() : atMs;
    timer =
        shard
            .host()
            .loop()
            .scheduleMs(Math.max(0, timerMs - nowMs), () -> shard.run(this::timerRanOut));
  }

  private void timerRanOut() {
    if (shard.host().regionClock().nowMs() < timerMs) {
      startTimer(timerMs);
    } else {
      onDue.run();
    }
  }

  void clearAlarm() {
    if (timer != null) {
      timer.cancel();
      timer = null;
      timerMs = NO_ALARM;
    }
    if (alarmMs != NO_ALARM) {
      alarms.clear(id, alarmMs);
      alarmMs = NO_ALARM;
    }
  }

  void read(Input in) {
    alarmMs = in.readVarLong();
    for (Reminder stored : in.readList(Reminder::read)) {
      if (!calendar.restore(stored)) {
        add(stored);
      }
    }
    earliestAddedMs = Long.MAX_VALUE;
  }

  void write(Output out) {
    out.writeVarLong(alarmMs).writeVarLong((long) byTime.size() + calendar.stored().size());
    byTime.forEach(it -> it.write(out));
    calendar.stored().forEach(it -> it.write(out));
  }
}
