package dev.tern.core.effects;

import dev.tern.core.Check;
import dev.tern.core.activation.Activation;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.RecordedUpdates;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each turn of one actor its time, and opens only once the reminders that were due by that
 * time have run. Calls, letters, timers, presence, parts of trades and repairs all pass it, and
 * read no clock of their own.
 *
 * <p>Reminders that take several turns of the loop keep their time until they are through. All that
 * waited then runs under it. What arrives meanwhile waits for the next time, so that a chain of
 * reminders starves nobody.
 */
final class TurnGate {
  /** Two clocks that each pass for right may differ by this much. */
  private static final long MOST_SKEW_MS = 4000;

  private static final long NO_WAKE = Long.MIN_VALUE;

  private final Shard shard;
  private final Activation activation;
  private final Reminders agenda;
  private final Runnable wantTurn;

  /** One that has not been through within one turn of the loop. */
  private @Nullable ReminderPass pass;

  private List<CallAttempt> latecomers = List.of();
  private long turnMs;
  private long wakeAtMs = NO_WAKE;
  private boolean rung;
  private boolean turnsWait;

  TurnGate(Shard shard, Activation activation, Reminders agenda, Runnable wantTurn) {
    this.shard = shard;
    this.activation = activation;
    this.agenda = agenda;
    this.wantTurn = wantTurn;
  }

  /** Says that an alarm has rung, or may have been missed. */
  void ring() {
    rung = true;
    wantTurn.run();
  }

  boolean hasRung() {
    return rung;
  }

  /** Whether a turn at this time would have to wait for reminders. */
  boolean wouldHold(long nowMs) {
    return pass != null || agenda.anyOwed(nowMs);
  }

  /**
   * Takes the time for the next turns, unless reminders are under way.
   *
   * @param forTurns whether any waits. A lazy reminder runs only ahead of one.
   */
  void approach(boolean forTurns) {
    turnsWait = forTurns;
    if (pass == null) {
      turnMs = shard.host().regionClock().nowMs();
      rung |= forTurns && agenda.anyOwed(turnMs);
    }
  }

  /** For a restore, which runs again what was done at an earlier time. */
  void repeatAt(long pastMs, OwnLetters own) {
    turnMs = pastMs;
    own.repeatDeferredBy(pastMs);
    turnMs = shard.host().regionClock().nowMs();
  }

  /** Whether {@link #fire} has anything to do in this turn of the loop. */
  boolean mustFire() {
    return !isOpen() && (pass == null || pass.firedInCommit != shard.openCommit());
  }

  /** Runs as many of the reminders as there is time for. The actor must be saved next. */
  void fire(OwnLetters own, boolean mayRun) {
    ReminderPass going = pass != null ? pass : new ReminderPass(turnMs);
    going.firedInCommit = shard.openCommit();
    going.takesLazyOnes |= turnsWait;
    if (mayRun) {
      going.isThrough = own.fireReminders(going);
    } else {
      own.putOffReminders();
      going.isThrough = true;
    }
    rung = !going.isThrough;
    if (rung) {
      pass = going;
      shard.afterCommit(activation.pinned(wantTurn));
    }
  }

  boolean isOpen() {
    return pass == null ? !rung : pass.isThrough;
  }

  /** Whether reminders are left for a later turn of the loop. */
  boolean isFiring() {
    return pass != null && !pass.isThrough;
  }

  /** Whether anyone has been kept waiting by them, who must not also wait for the loop's slice. */
  boolean hasKeptWaiting() {
    return pass != null && (pass.isThrough || !latecomers.isEmpty());
  }

  /** The time of each turn that runs now, a reminder's too. */
  long turnMs() {
    return turnMs;
  }

  /** Keeps an attempt that has come since the time was taken, and says whether it did. */
  boolean keepsBack(CallAttempt attempt) {
    if (pass == null) {
      return false;
    }
    if (latecomers.isEmpty()) {
      latecomers = new ArrayList<>();
    } else if (Integer.bitCount(latecomers.size()) == 1) {
      latecomers.removeIf(CallAttempt::answered);
    }
    return latecomers.add(attempt);
  }

  /**
   * Ends a pass that is through, once all that waited for it has had its chance.
   *
   * @param givesUp whether to end it anyway, since no turn can run
   * @return the attempts that were kept back, in their order
   */
  List<CallAttempt> close(boolean givesUp) {
    if (pass == null || !(pass.isThrough || givesUp)) {
      return List.of();
    }
    Check.that(pass.isThrough || rung, "reminders that are due were forgotten");
    pass = null;
    if (rung) {
      wantTurn.run();
    }
    List<CallAttempt> kept = latecomers;
    latecomers = List.of();
    return kept;
  }

  /**
   * For a sequencer, whose updates bear the times of their copies: whether a reminder must run
   * before a batch does. If that is not yet due by this host's clock, the batch waits until it is.
   * Ticks do not count, or a busy actor would be saved for each.
   */
  boolean holdsUp(RecordedUpdates batch) {
    long nowMs = shard.host().regionClock().nowMs();
    long owedMs = agenda.owedFromMs(nowMs + MOST_SKEW_MS, false);
    if (owedMs == Reminders.NONE_OWED) {
      return false;
    }
    boolean[] anyLater = {false};
    // To wait for the time of a clock that is plainly wrong would starve its region.
    batch.forEach(
        (it, _) ->
            anyLater[0] |= (it.wallMs() > nowMs + MOST_SKEW_MS ? nowMs : it.wallMs()) >= owedMs);
    if (!anyLater[0]) {
      return false;
    }
    if (owedMs <= nowMs) {
      ring();
    } else if (wakeAtMs != owedMs) {
      wakeAtMs = owedMs;
      shard.schedule(owedMs - nowMs, activation.pinned(this::wake));
    }
    return true;
  }

  private void wake() {
    wakeAtMs = NO_WAKE;
    ring();
  }
}
