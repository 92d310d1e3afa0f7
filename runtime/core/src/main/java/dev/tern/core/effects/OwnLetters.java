package dev.tern.core.effects;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.Effect;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.RecordedUpdate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fires one actor's reminders and timers. They run one at a time, because each may cancel the next.
 * The actor must be saved in the same turn, once for them all.
 */
record OwnLetters(
    Shard shard,
    ActorId id,
    ActorEffects.Seat seat,
    ActorEffects effects,
    Reminders agenda,
    PresenceLeases leases,
    ActorExpiry expiry,
    OutgoingLetters mailbag,
    IncomingLetters letterbox,
    DeadLetters dead,
    ActorTasks tasks,
    LetterRunner turns) {
  /** It keeps a chain of reminders with no delay from spinning. */
  private static final int FIRINGS_A_TURN = 16;

  /** The same, for those that were due when the alarm rang. */
  private static final int OVERDUE_FIRINGS_A_TURN = 1024;

  /** Sets their numbers apart from those of letters, so that no two turns mint one key. */
  private static final long OWN_TURNS = 1L << 62;

  private static final int TRY_AGAIN_MS = 5000;

  /** How long ago an update may have run that is repeated after the restore of one actor. */
  private static final long ONLY_THE_STATE_WENT_BACK = Long.MAX_VALUE;

  /**
   * Returns whether some that were due when the alarm rang are left for the next turn. Any others
   * ring again. One that cannot run yet keeps its place, and those after it go on.
   */
  boolean fireReminders(long rungAtMs) {
    long overdueBeforeMs = Math.min(rungAtMs + 1, wallMs());
    Reminder waiting = null;
    int fired = 0;
    while (agenda.dueAfter(waiting, wallMs()) instanceof Reminder due) {
      boolean overdue = due.dueMs() < overdueBeforeMs;
      if (fired >= (overdue ? OVERDUE_FIRINGS_A_TURN : FIRINGS_A_TURN)
          || !effects.mayFire(waiting == null && fired == 0)) {
        if (overdue && fired > 0) {
          return true;
        }
        break;
      }
      if (fire(due)) {
        fired++;
      } else {
        agenda.add(due);
        waiting = due;
      }
    }
    agenda.resetAlarm(waiting == null ? 1 : nextTryMs(waiting, fired > 0));
    return false;
  }

  void putOffReminders() {
    agenda.resetAlarm(wallMs() + TRY_AGAIN_MS);
  }

  /** Returns whether there were any. */
  boolean fireTimers(ActorTimers timers) {
    int fired = 0;
    for (; fired < FIRINGS_A_TURN && timers.anyDue() && effects.mayFire(fired == 0); fired++) {
      Effect.Timer timer = timers.takeDue();
      if (fire(timer.letter(), 0)) {
        shard.host().stats().add(HostStats.Event.TIMER_FIRED);
      } else {
        timers.start(new Effect.Timer(timer.name(), TRY_AGAIN_MS, timer.letter()));
      }
    }
    return fired > 0;
  }

  /**
   * See {@link ActorEffects#doubt}. What repeats goes on from its next time. What is deferred, a
   * deletion and the end of a presence still happen, but keep their letters back. A task wakes, and
   * is listed.
   */
  void doubtOverdue() {
    long nowMs = wallMs();
    for (Reminder it = agenda.dueAfter(null, nowMs); it != null; it = agenda.dueAfter(it, nowMs)) {
      if (it.phase() == Reminder.Phase.UNJOINED) {
        continue;
      }
      if (it.letter().method() == RecordedUpdate.DELETE
          || PresenceLeases.isLease(it)
          || ActorTasks.isSleeper(it)) {
        Send repeated = it.letter().with(Send.Doubt.REPEATED);
        long ranOutMs =
            it.termEndMs() == Reminder.NO_TERM && PresenceLeases.isLease(it)
                ? shard.clock().nowMs() - (nowMs - it.dueMs())
                : it.termEndMs();
        agenda.add(new Reminder(it.name(), it.dueMs(), ranOutMs, repeated));
      } else if (it.isDeferred()) {
        agenda.add(it.with(Send.Doubt.REPEATED));
      } else if (!it.isTick()) {
        useUp(it);
        mailbag.rejected(it.letter(), DeadLetter.Cause.RESTORED);
      }
    }
  }

  /** Runs a letter of the actor to itself for a caller. Null if it cannot have its turn yet. */
  @Nullable Answer runForCaller(Send own) {
    return canRun(own)
        ? withEffects(own, ONLY_THE_STATE_WENT_BACK, turns.runForCaller(turnOf(own)))
        : null;
  }

  private boolean fire(Reminder due) {
    if (due.lackedZone() != null) {
      return false;
    }
    useUp(due);
    if (agenda.putOffIfEarly(due, wallMs()) || leases.extend(due)) {
      return true;
    }
    if (ActorTasks.isSleeper(due)) {
      return tasks.wakeIfRoom(due);
    }
    if (due.letter().method() == RecordedUpdate.DELETE) {
      expire(due);
      return true;
    }
    if (due.phase() == Reminder.Phase.UNJOINED) {
      return joinAgain(due);
    }
    boolean fired = fire(due.letter().repeating(due.schedule() != null), mayHaveRunAgoMs(due));
    shard.host().stats().add(HostStats.Event.REMINDER_FIRED, fired ? 1 : 0);
    return fired;
  }

  /** If that stays rejected, so will the watcher's next report be, which ends his watch. */
  private boolean joinAgain(Reminder lease) {
    if (!(leases.joiningOf(lease) instanceof Send joining)) {
      return true;
    }
    Answer answer = runForCaller(joining);
    if (answer instanceof Answer.Confirmed && !seat.live().ended()) {
      leases.grant(lease.name(), lease.letter(), 0);
    } else if (answer instanceof Answer.Rejected) {
      leases.retryAfterALeave(lease);
    }
    return answer != null && !(answer instanceof Answer.Refused);
  }

  /** One that repeats is set again before it runs, so that it can cancel itself. */
  private void useUp(Reminder due) {
    if (due.schedule() == null) {
      agenda.cancel(due.name());
    } else {
      agenda.add(due.nextAfter(wallMs()).in(Reminder.Phase.USUAL).with(Send.Doubt.NONE));
    }
  }

  /** Actors that wait for one thing try again at different times, or one would take each chance. */
  private long nextTryMs(Reminder waiting, boolean progressed) {
    long nowMs = wallMs();
    long retryMs = nowMs + shard.host().loop().random().nextInt(TRY_AGAIN_MS / 10, TRY_AGAIN_MS);
    return agenda.firstAfter(waiting) instanceof Reminder next
            && (progressed || next.dueMs() > nowMs)
        ? Math.min(retryMs, next.dueMs())
        : retryMs;
  }

  /** A deletion has no fallback and cannot be a dead letter, so one that fails is tried again. */
  private void expire(Reminder due) {
    if (expiry.ripe(due, seat.live().version())
        && LetterRunner.failure(run(due.letter(), -1)) != null) {
      expiry.tryAgain(due);
    }
  }

  /**
   * Returns false if the actor's own letter cannot have its turn yet. It must then go back under
   * its name, where it can still be cancelled or replaced.
   */
  private boolean fire(Send letter, long agoMs) {
    if (!letter.to().equals(id)) {
      mailbag.add(letter);
      return true;
    }
    Answer answer = canRun(letter) ? run(letter, agoMs) : null;
    if (answer == null || answer instanceof Answer.Refused) {
      return false;
    }
    if (!(answer instanceof Answer.Confirmed)) {
      mailbag.rejected(letter, LetterRunner.failure(answer));
    }
    return true;
  }

  private boolean canRun(Send own) {
    return letterbox.canOpen(own.method()) && !dead.holds(own);
  }

  private Answer run(Send own, long agoMs) {
    return withEffects(own, agoMs, turns.run(List.of(turnOf(own))).getFirst());
  }

  private LetterRunner.Turn turnOf(Send own) {
    long roomBytes = ActorEffects.UTMOST_ROOM_BYTES - effects.weightBytes();
    return new LetterRunner.Turn(
        id,
        OWN_TURNS | seat.live().version(),
        own.method(),
        own.arguments(),
        own.player(),
        roomBytes,
        own.otherwise(),
        own.repeats());
  }

  /** The term of a lease says when it ran out, if the restore of its region found it overdue. */
  private long mayHaveRunAgoMs(Reminder due) {
    if (due.isDeferred()) {
      return wallMs() - due.dueMs();
    }
    return due.termEndMs() == Reminder.NO_TERM
        ? ONLY_THE_STATE_WENT_BACK
        : shard.clock().nowMs() - due.termEndMs();
  }

  /** If the letter is repeated, {@code agoMs} is the longest that its first run may lie back. */
  private Answer withEffects(Send own, long agoMs, Answer answer) {
    if (answer instanceof Answer.Confirmed) {
      List<Effect> asked = seat.live().takeEffects();
      if (own.doubt() == Send.Doubt.REPEATED && agoMs == ONLY_THE_STATE_WENT_BACK) {
        asked = asked.stream().filter(it -> !changesAReminder(it)).toList();
      }
      effects.take(
          own.doubt() == Send.Doubt.REPEATED ? mailbag.setLettersAside(asked, agoMs) : asked,
          seat.live());
    }
    return answer;
  }

  private boolean changesAReminder(Effect effect) {
    return effect instanceof Effect.Cancellation
        || (effect instanceof Reminder it && agenda.find(it.name()) != null);
  }

  private long wallMs() {
    return shard.host().regionClock().nowMs();
  }
}
