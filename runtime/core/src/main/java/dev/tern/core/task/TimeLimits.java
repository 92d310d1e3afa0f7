package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.Check;
import dev.tern.core.cluster.RegionClock;
import dev.tern.core.shard.Shard;
import dev.tern.core.task.TaskCall.State;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Alone tells one run the time: it ends sleeps, and times out the calls that the code made
 * {@linkplain dev.tern.api.TaskContext#within within} a limit. Those that are due are told earliest
 * first, and after any answer that one more try brings, for it may have been ready before them.
 *
 * <p>A failure under a limit does not end the run: the call is tried again, ever less often, until
 * its time is up. The time counts from the step that holds the call, so no crash starts it afresh.
 */
final class TimeLimits {
  private static final long FIRST_PAUSE_MS = 100;
  private static final long LONGEST_PAUSE_MS = 30_000;

  /** A timer cannot be cancelled, and must not keep an ended run in memory for long. */
  private static final long LONGEST_TIMER_MS = 1000;

  /** A run that is held up lasts until what is due so soon, since the next would begin at once. */
  private static final long SOON_MS = 1000;

  /** After so long, what else is due awaits its turn as any answer does. */
  private static final long SLICE_NANOS = 2_000_000;

  /** A host sees a step within a few heartbeats. It is well below the length of a run. */
  private static final long LONGEST_DOUBT_MS = RegionClock.SETTLES_MS + 5000;

  /** The run whose calls these are. */
  interface Run {
    /** Whether the code is still told anything. */
    boolean listens();

    /** Whether the code still waits to hear of this call. */
    boolean awaits(TaskCall call);

    void retry(TaskCall call);

    void timedOut(TaskCall call);

    void answered(TaskCall call, Answer answer);
  }

  private final Shard shard;
  private final PacedAnswers turns;
  private final Run run;

  /** Those that a replay has met since its last step. */
  private final List<TaskCall> undated = new ArrayList<>(0);

  private final DueTimes due;
  private final StalledCalls stalled;

  /** Whether an earlier run has logged any calls. */
  private boolean resumes;

  /** Since when something has been due without a break. */
  private long dueSinceMs = RunEnding.NEVER;

  private long timerMs = RunEnding.NEVER;

  TimeLimits(Shard shard, PacedAnswers turns, StalledCalls stalled, Run run) {
    this.shard = shard;
    this.turns = turns;
    this.stalled = stalled;
    this.run = run;
    this.due = new DueTimes(shard);
  }

  void asked(TaskCall call, boolean inReplay) {
    call.askedMs = nowMs();
    if (inReplay) {
      undated.add(call);
    } else {
      watch(call);
    }
  }

  /** A step's age is known to a second, and no call may time out early. */
  void replayed(TaskStep step) {
    long ageMs = Math.max(0, shard.clockS() - step.sent().sinceS() - 1) * 1000;
    undated.forEach(it -> it.askedMs = nowMs() - ageMs);
    undated.clear();
    resumes = true;
  }

  /** Takes a call that is open when a replay ends, and says whether it is about to be sent. */
  void resume(TaskCall call, boolean isSent) {
    if (call.isSleep()) {
      wake(call);
      return;
    }
    if (isSent && resumes) {
      stalled.awaitRepeat(call);
    }
    if (call.isTimed()) {
      watch(call);
    }
  }

  /** Answers a sleep once the region's clock has come to its end, or a look at that clock. */
  void wake(TaskCall sleep) {
    if (sleep.wakeMs == TaskCall.AT_ONCE) {
      long askedMs = nowMs();
      when(sleep, askedMs, 0, () -> readClock(sleep, askedMs));
    } else {
      add(sleep);
    }
  }

  /** Says that a try has had an answer of any kind. */
  void answered(TaskCall call) {
    stalled.answered(call);
    if (dueSinceMs != RunEnding.NEVER) {
      lookIn(0);
    }
  }

  /** Says that the code has been told a call's last answer. */
  void ended(TaskCall call) {
    stalled.answered(call);
    due.remove(call);
  }

  /** Takes a call that got no answer, and has no limit that could end it. */
  void stalled(TaskCall call, Answer failure) {
    stalled.add(call, failure);
    lookIn(stalled.nextTryMs() - nowMs());
  }

  /** How soon a sleep or limit is due, or a task that the code awaits wakes. */
  long dueInMs() {
    return Math.min(due.firstInMs(), inMs(stalled.calleeWakesMs()));
  }

  boolean isDueSoon() {
    return dueInMs() <= SOON_MS;
  }

  private void add(TaskCall call) {
    due.add(call);
    lookIn(due.leftMs(call));
  }

  private void lookIn(long inMs) {
    long delayMs = Math.clamp(inMs, 0, LONGEST_TIMER_MS);
    long atMs = nowMs() + delayMs;
    if (inMs != RunEnding.NEVER && atMs < timerMs) {
      timerMs = atMs;
      shard.schedule(
          delayMs,
          () -> {
            if (timerMs == atMs && run.listens()) {
              turns.give(this::look);
            }
          });
    }
  }

  private void look() {
    timerMs = RunEnding.NEVER;
    if (!run.listens()) {
      return;
    }
    stalled.tryThoseDue();
    long waitMs = 0;
    if (due.firstInMs() <= 0) {
      dueSinceMs = Math.min(dueSinceMs, nowMs());
      stalled.tryOnceMore(dueSinceMs);
      long untilMs = Math.min(stalled.awaitedUntilMs(), dueSinceMs + StalledCalls.LAST_TRY_MS);
      waitMs = Math.max(untilMs, nowMs()) - nowMs();
      if (waitMs == 0) {
        tellThoseDue();
      }
    }
    if (due.firstInMs() > 0) {
      dueSinceMs = RunEnding.NEVER;
    }
    lookIn(Math.min(Math.max(waitMs, due.firstInMs()), inMs(stalled.nextTryMs())));
  }

  private void tellThoseDue() {
    long beganNanos = shard.host().loop().nanos();
    while (run.listens() && due.first() instanceof TaskCall call && due.leftMs(call) <= 0) {
      due.remove(call);
      Check.that(run.awaits(call), "a task would be told the time of a call that has ended");
      if (call.isSleep()) {
        run.answered(call, TaskClock.answerAt(wallMs()));
      } else {
        run.timedOut(call);
      }
      if (shard.host().loop().nanos() - beganNanos > SLICE_NANOS) {
        return;
      }
    }
  }

  private long inMs(long atMs) {
    return atMs == RunEnding.NEVER ? atMs : atMs - nowMs();
  }

  /**
   * Waits while the clock may be behind, or a sleep that began then would end early. A doubt that
   * outlasts any one step may never end, so then the time that is believed must do.
   */
  private void readClock(TaskCall look, long askedMs) {
    RegionClock clock = shard.host().regionClock();
    long wallMs = clock.nowMs();
    if (clock.inDoubt() && nowMs() - askedMs < LONGEST_DOUBT_MS) {
      when(look, nowMs(), LONGEST_TIMER_MS, () -> readClock(look, askedMs));
    } else {
      run.answered(look, TaskClock.answerAt(wallMs + clock.heldBackMs()));
    }
  }

  boolean isOverdue(TaskCall call) {
    return call.isTimed() && due.leftMs(call) <= 0;
  }

  /** Has a call time out when that is due. An update that may yet be applied never does. */
  private void watch(TaskCall call) {
    if (!call.updates()) {
      add(call);
    }
  }

  /** Takes a read or work that has failed, or an update that was lost. */
  void failed(TaskCall call) {
    call.state = State.PAUSED;
    long pauseMs = nextPauseMs(call);
    if (pauseMs < due.leftMs(call) && !call.hasOwnKey) {
      when(call, nowMs(), pauseMs, () -> run.retry(call));
    } else if (call.updates()) {
      add(call);
    }
  }

  /** Tries a call with no limit again in this run, after a pause. */
  void tryAgain(TaskCall call, Consumer<TaskCall> send) {
    if (call.state == State.STALLED) {
      call.state = State.SENT;
      when(call, nowMs(), nextPauseMs(call), () -> send.accept(call));
    } else if (call.state == State.FAILED && !call.hasOwnKey) {
      call.state = State.PAUSED;
      when(call, nowMs(), nextPauseMs(call), () -> run.retry(call));
    }
  }

  private long nextPauseMs(TaskCall call) {
    long longestMs = Math.min(FIRST_PAUSE_MS << Math.min(call.failures++, 16), LONGEST_PAUSE_MS);
    return shard.host().loop().random().nextLong(longestMs / 2, longestMs);
  }

  private void when(TaskCall call, long fromMs, long afterMs, Runnable action) {
    Runnable look =
        () -> {
          if (run.awaits(call) && nowMs() - fromMs >= afterMs) {
            action.run();
          } else if (run.awaits(call)) {
            when(call, fromMs, afterMs, action);
          }
        };
    shard.schedule(
        Math.clamp(afterMs - (nowMs() - fromMs), 0, LONGEST_TIMER_MS), () -> turns.give(look));
  }

  private long wallMs() {
    return shard.host().regionClock().nowMs();
  }

  private long nowMs() {
    return shard.host().loop().millis();
  }
}
