package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.task.TaskStep.Told;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells a run's code what earlier runs were told, and checks that it makes the same calls. It
 * leaves out a failure that turned out to be uncaught, and one whose call has had another answer
 * since.
 *
 * <p>It does not know which other actors a restore has taken back. So it goes on from an earlier
 * step only if that heard from none, and each update that it left open is safe either way.
 */
final class TaskReplay {
  /** The run that is catching up. */
  interface Run {
    /** Null unless the code has made this call, and awaits an answer. */
    @Nullable TaskCall openCall(int number);

    void tell(TaskCall call, Answer answer);

    /** Work that an earlier run went on from has failed this time. */
    void workFailed();

    void caughtUp();
  }

  private final Shard shard;
  private final TaskLog log;
  private final List<TaskStep> steps;
  private final TaskCalls code;
  private final StepWriter writer;
  private final InDoubtUpdates exposures;
  private final RunCloser closer;
  private final Run run;

  /** By a call's number, how many of its answers are still to come. */
  private final Map<Integer, Integer> answersLeft = new HashMap<>(0);

  /** The calls that were made before a restore. */
  private final List<TaskCall> beforeRestore = new ArrayList<>(0);

  private boolean hasWithheld;

  TaskReplay(
      Shard shard,
      TaskLog log,
      TaskCalls code,
      StepWriter writer,
      InDoubtUpdates exposures,
      RunCloser closer,
      Run run) {
    this.shard = shard;
    this.log = log;
    this.steps = log.earlier();
    this.code = code;
    this.writer = writer;
    this.exposures = exposures;
    this.closer = closer;
    this.run = run;
  }

  void start() {
    steps.forEach(
        step -> step.heard().forEach(it -> answersLeft.merge(it.call(), 1, Integer::sum)));
    replay(0, 0);
  }

  private void replay(int fromStep, int fromAnswer) {
    for (int at = fromStep; at < steps.size(); at++) {
      TaskStep step = steps.get(at);
      for (int i = at == fromStep ? fromAnswer : 0; i < step.heard().size(); i++) {
        Told told = step.heard().get(i);
        TaskCall call = run.openCall(told.call());
        if (call == null) {
          diverged();
          return;
        }
        if (log.predatesRestore(at) && !call.staysHome && call.work == null) {
          closer.answer(log.outdated());
          return;
        }
        boolean isLast = answersLeft.merge(call.number, -1, Integer::sum) == 0;
        if (told.isRetraction()) {
          writer.retracted(call);
          continue;
        }
        boolean mayPass = !call.updates() || call.lostBy(told.answer());
        if (mayPass && !isLast) {
          continue;
        }
        if (mayPass && log.findings().isWithheld(call.number)) {
          hasWithheld = true;
          writer.retract(call);
          continue;
        }
        if (call.work != null && !call.work.recall(told.answer())) {
          if (log.predatesRestore(at)) {
            // A later answer may stop the task, and each of its runs would do this work.
            closer.answer(log.outdated());
          } else {
            redo(call, BlockingCall.threw(told.answer()), at, i + 1);
          }
          return;
        }
        run.tell(call, told.answer());
        if (closer.closed()) {
          return;
        }
      }
      if (!step.isAmendment() && !code.hasCallsOf(step)) {
        diverged();
        return;
      }
      if (log.predatesRestore(at)) {
        beforeRestore.addAll(writer.calls());
      }
      writer.replayed(step);
    }
    if (beforeRestore.stream().anyMatch(this::mayBeHalfUndone)) {
      closer.answer(log.outdated());
    } else {
      run.caughtUp();
    }
  }

  private boolean mayBeHalfUndone(TaskCall call) {
    return run.openCall(call.number) != null
        && (call.callsTask || exposures.mayHaveArrived(call))
        && !call.staysHome
        && !call.goesBackWhole();
  }

  private void diverged() {
    if (!hasWithheld) {
      closer.cannotGoOn(HostStats.Event.TASK_DIVERGED, UnfinishedTaskAnswers.DIVERGED);
      return;
    }
    // A caller's run proves nothing, since it may have other arguments.
    if (log.hasNoCaller()) {
      log.findings().lastWithheldIsNeeded();
    }
    closer.answer(UnfinishedTaskAnswers.INTERRUPTED);
  }

  /**
   * Does again some blocking work whose ending the log could not hold. The code is told of a
   * failure only if an earlier run went on from one.
   */
  private void redo(TaskCall work, boolean threwBefore, int step, int nextAnswer) {
    shard.host().stats().add(HostStats.Event.TASK_WORK_REDONE);
    work.sender.accept(
        answer ->
            shard.run(
                () -> {
                  if (work.undecidedBy(answer) && !threwBefore) {
                    run.workFailed();
                  } else if (!closer.closed()) {
                    run.tell(work, answer);
                    replay(step, nextAnswer);
                  }
                }));
  }
}
