package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.cluster.RegionClock;
import dev.tern.core.shard.Shard;
import dev.tern.core.task.TaskCall.State;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Times those calls of one run that the code made {@linkplain dev.tern.api.TaskContext#within
 * within} a limit. Their failures do not end the run: each is tried again, ever less often, until
 * its time is up. The time counts from the step that holds the call, so no crash starts it afresh.
 */
final class TimeLimits {
  private static final long FIRST_PAUSE_MS = 100;
  private static final long LONGEST_PAUSE_MS = 30_000;

  /** A timer cannot be cancelled, and must not keep an ended run in memory for long. */
  private static final long LONGEST_TIMER_MS = 1000;

  /** An earlier run may have had a read's answer in time, and ended before it could log that. */
  private static final long LAST_TRY_MS = 2000;

  /** A host sees a step within a few heartbeats. It is well below the length of a run. */
  private static final long LONGEST_DOUBT_MS = RegionClock.SETTLES_MS + 5000;

  /** The run whose calls these are. */
  interface Run {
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

  TimeLimits(Shard shard, PacedAnswers turns, Run run) {
    this.shard = shard;
    this.turns = turns;
    this.run = run;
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
  }

  /** As {@link #watch}, for a call that is open when a replay ends. */
  void resume(TaskCall call) {
    if (call.kind == TaskCall.Kind.READ) {
      call.askedMs += Math.max(0, Math.min(call.limitMs, LAST_TRY_MS) - leftMs(call));
    }
    watch(call);
  }

  /** Answers a sleep once the region's clock has come to its end, or a look at that clock. */
  void wake(TaskCall sleep) {
    if (sleep.wakeMs == TaskCall.AT_ONCE) {
      long askedMs = nowMs();
      when(sleep, askedMs, 0, () -> readClock(sleep, askedMs));
      return;
    }
    Runnable look =
        () -> {
          if (wallMs() < sleep.wakeMs) {
            wake(sleep);
          } else {
            run.answered(sleep, TaskClock.answerAt(wallMs()));
          }
        };
    when(sleep, nowMs(), Math.clamp(sleep.wakeMs - wallMs(), 0, LONGEST_TIMER_MS), look);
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
    return call.isTimed() && leftMs(call) <= 0;
  }

  /** Has a call time out when that is due. An update that may yet be applied never does. */
  private void watch(TaskCall call) {
    if (!call.updates()) {
      when(call, call.askedMs, call.limitMs, () -> run.timedOut(call));
    }
  }

  /** Takes a read or work that has failed, or an update that was lost. */
  void failed(TaskCall call) {
    call.state = State.PAUSED;
    long pauseMs = nextPauseMs(call);
    if (pauseMs < leftMs(call) && !call.hasOwnKey) {
      when(call, nowMs(), pauseMs, () -> run.retry(call));
    } else if (call.updates()) {
      when(call, call.askedMs, call.limitMs, () -> run.timedOut(call));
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

  private long leftMs(TaskCall call) {
    return call.limitMs - (nowMs() - call.askedMs);
  }

  private long wallMs() {
    return shard.host().regionClock().nowMs();
  }

  private long nowMs() {
    return shard.host().loop().millis();
  }
}
