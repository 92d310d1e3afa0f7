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

  /** The same, for those that were due when the pass began. */
  private static final int OWED_FIRINGS_A_TURN = 1024;

  private static final int TRY_AGAIN_MS = 5000;

  /** How long ago an update may have run that is repeated after the restore of one actor. */
  private static final long ONLY_THE_STATE_WENT_BACK = Long.MAX_VALUE;

  /**
   * Returns whether the pass is through. One that cannot run yet keeps its place, and those after
   * it go on.
   */
  boolean fireReminders(ReminderPass pass) {
    agenda.tellAdditions(pass);
    pass.takesLazyOnes |= deleteIfFirst(pass);
    boolean isThrough = !pass.takesLazyOnes || fireOwed(pass);
    if (isThrough && pass.takesLazyOnes) {
      fireChained(pass);
    }
    agenda.tellAdditions(null);
    if (isThrough) {
      agenda.resetAlarm(pass.blocked.isEmpty() ? 1 : nextTryMs(pass));
    }
    return isThrough;
  }

  /**
   * A deletion goes ahead of lazy reminders, which would start its term afresh. Returns whether any
   * other is due that is not lazy.
   */
  private boolean deleteIfFirst(ReminderPass pass) {
    for (Reminder it = nextOwed(null, pass); it != null; it = nextOwed(it, pass)) {
      if (it.letter().method() == RecordedUpdate.DELETE && !ActorTasks.isSleeper(it)) {
        tryToFire(it, pass);
      } else if (!agenda.isLazy(it)) {
        return true;
      }
    }
    return false;
  }

  private boolean fireOwed(ReminderPass pass) {
    Reminder passed = null;
    for (int tried = 0; nextOwed(passed, pass) instanceof Reminder due; tried++) {
      if (tried == OWED_FIRINGS_A_TURN || !effects.mayFire(tried == 0)) {
        return false;
      }
      tryToFire(due, pass);
      passed = pass.blocked.contains(due.name()) ? due : passed;
    }
    return true;
  }

  /** Those that the pass has set for its own time. Any that are left ring again. */
  private void fireChained(ReminderPass pass) {
    Reminder passed = null;
    int tried = 0;
    while (agenda.dueAfter(passed, pass.atMs) instanceof Reminder due
        && tried < FIRINGS_A_TURN
        && effects.mayFire(false)) {
      if (pass.blocked.contains(due.name())) {
        passed = due;
      } else {
        tryToFire(due, pass);
        tried++;
      }
    }
  }

  private @Nullable Reminder nextOwed(@Nullable Reminder passed, ReminderPass pass) {
    Reminder next = agenda.dueAfter(passed, pass.atMs);
    while (next != null && !pass.owes(next)) {
      next = agenda.dueAfter(next, pass.atMs);
    }
    return next;
  }

  private void tryToFire(Reminder due, ReminderPass pass) {
    if (!fire(due, pass.atMs)) {
      agenda.add(due);
      pass.blocked.add(due.name());
    }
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
        useUp(it, nowMs);
        mailbag.rejected(it.letter(), DeadLetter.Cause.RESTORED);
      }
    }
  }

  /**
   * For a restored actor that is about to get its part of a trade: runs again the deferred
   * reminders that the trade had waited for. The others that were overdue are {@linkplain
   * #doubtOverdue dealt with}.
   */
  void repeatDeferredBy(long atMs) {
    for (Reminder it = agenda.dueAfter(null, atMs); it != null; it = agenda.dueAfter(it, atMs)) {
      if (it.isDeferred() && !fire(it, atMs)) {
        agenda.add(it);
      }
    }
    doubtOverdue();
  }

  /** Runs a letter of the actor to itself for a caller. Null if it cannot have its turn yet. */
  @Nullable Answer runForCaller(Send own) {
    return canRun(own)
        ? withEffects(own, ONLY_THE_STATE_WENT_BACK, turns.runForCaller(turnOf(own)))
        : null;
  }

  private boolean fire(Reminder due, long atMs) {
    if (due.lackedZone() != null) {
      return false;
    }
    useUp(due, atMs);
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
  private void useUp(Reminder due, long atMs) {
    if (due.schedule() == null) {
      agenda.cancel(due.name());
    } else {
      agenda.add(due.nextAfter(atMs).in(Reminder.Phase.USUAL).with(Send.Doubt.NONE));
    }
  }

  /** Actors that wait for one thing try again at different times, or one would take each chance. */
  private long nextTryMs(ReminderPass pass) {
    long retryMs = wallMs() + shard.host().loop().random().nextInt(TRY_AGAIN_MS / 10, TRY_AGAIN_MS);
    return agenda.all().stream()
        .filter(it -> it.dueMs() > pass.atMs || !pass.blocked.contains(it.name()))
        .mapToLong(it -> Math.min(retryMs, it.dueMs()))
        .findFirst()
        .orElse(retryMs);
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
        0,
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
