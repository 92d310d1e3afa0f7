package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Target;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.task.TaskStep.Told;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells a run's code what earlier runs were told, and checks that it makes the same calls. Of the
 * {@link LoggedFailures} it leaves out one that is on trial, and those that were retracted.
 *
 * <p>It does not know which other actors a restore has taken back. So it goes on from an earlier
 * step only if that heard from none, and each update that it left open is safe either way.
 */
final class TaskReplay {
  /** The run that is catching up. */
  interface Run {
    void tell(TaskCall call, Answer answer);

    /** Says that the code has made the calls of this step. */
    void replayed(TaskStep step);

    /** {@code leftOut} is a call whose logged failure no logged call rests on. */
    void caughtUp(@Nullable TaskCall leftOut);
  }

  private final Shard shard;
  private final TaskLog log;
  private final List<TaskStep> steps;
  private final TaskCalls code;
  private final OpenCalls open;
  private final StepWriter writer;
  private final InDoubtUpdates exposures;
  private final RunCloser closer;
  private final Run run;

  /** By a call's number, how many of its answers are still to come. */
  private final Map<Integer, Integer> answersLeft = new HashMap<>(0);

  /** The calls that were made before a restore. */
  private final List<TaskCall> beforeRestore = new ArrayList<>(0);

  private final List<Integer> toldFailures = new ArrayList<>(0);
  private @Nullable TaskCall leftOut;

  TaskReplay(
      Shard shard,
      TaskLog log,
      TaskCalls code,
      OpenCalls open,
      StepWriter writer,
      InDoubtUpdates exposures,
      RunCloser closer,
      Run run) {
    this.shard = shard;
    this.log = log;
    this.steps = log.earlier();
    this.code = code;
    this.open = open;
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

  /** The calls whose {@link LoggedFailures} the code has been told. */
  List<Integer> toldFailures() {
    return toldFailures;
  }

  private void replay(int fromStep, int fromAnswer) {
    for (int at = fromStep; at < steps.size(); at++) {
      TaskStep step = steps.get(at);
      for (int i = at == fromStep ? fromAnswer : 0; i < step.heard().size(); i++) {
        if (!replayAnswer(at, i) || closer.closed()) {
          return;
        }
      }
      exposures.amended(step);
      if (step.fixesCalls()) {
        if (!code.hasCallsOf(step)) {
          diverged();
          return;
        }
        if (log.predatesRestore(at)) {
          beforeRestore.addAll(writer.calls());
        }
        code.work().nextStep();
        run.replayed(step);
      }
    }
    if (beforeRestore.stream().anyMatch(this::mayBeHalfUndone)) {
      closer.answer(log.outdated());
      return;
    }
    if (leftOut != null) {
      log.failures().tried(true);
    }
    run.caughtUp(leftOut);
  }

  /** Returns false if the replay has ended, or goes on later. */
  private boolean replayAnswer(int step, int index) {
    Told told = steps.get(step).heard().get(index);
    if (!(open.get(told.call()) instanceof TaskCall call)
        || told.hasOtherResultThan(call.resultMark)
        || isOfARead(told, call)) {
      diverged();
      return false;
    }
    if (log.predatesRestore(step) && !call.staysHome && call.work == null) {
      closer.answer(log.outdated());
      return false;
    }
    boolean isLast = answersLeft.merge(call.number, -1, Integer::sum) == 0;
    if (told.isRetraction()) {
      writer.retracted(call);
      return true;
    }
    boolean isFailure = call.mayPassAfter(told.answer());
    if (isFailure && !isLast) {
      return true;
    }
    if (isFailure && log.failures().isLeftOut(call.number)) {
      leftOut = call;
      return true;
    }
    if (isFailure) {
      toldFailures.add(call.number);
    }
    if (call.work != null && BlockingCall.isUnlogged(told.answer())) {
      closer.answer(UnfinishedTaskAnswers.RESULT_UNLOGGED);
      return false;
    }
    if (call.work == null || BlockingCall.isHeldBy(told.answer())) {
      run.tell(call, told.answer());
      return true;
    }
    if (log.predatesRestore(step)) {
      // A later answer may stop the task, and each of its runs would do this work.
      closer.answer(log.outdated());
    } else {
      redo(call, !(told.answer() instanceof Answer.Confirmed), step, index + 1);
    }
    return false;
  }

  /**
   * Only a read is asked and answered within one step. Any other call leaves once a step has it,
   * and until then can only time out, or be an update for a region that never joined.
   */
  private static boolean isOfARead(Told told, TaskCall call) {
    return call.kind != TaskCall.Kind.READ
        && !call.logged
        && !told.answer().equals(Target.TIMED_OUT)
        && (call.work != null || told.answer() instanceof Answer.Confirmed);
  }

  private boolean mayBeHalfUndone(TaskCall call) {
    return open.get(call.number) != null
        && (call.callsTask || exposures.mayHaveArrived(call))
        && !call.staysHome
        && !call.goesBackWhole();
  }

  private void diverged() {
    Answer.InDoubt why = UnfinishedTaskAnswers.DIVERGED;
    if (leftOut != null) {
      log.failures().tried(false);
      closer.answer(UnfinishedTaskAnswers.INTERRUPTED);
    } else if (code.work().difference() instanceof String difference) {
      shard.host().stats().add(HostStats.Event.TASK_DIVERGED);
      closer.answer(why, why.reason() + " (" + difference + ")");
    } else {
      closer.cannotGoOn(HostStats.Event.TASK_DIVERGED, why);
    }
  }

  /**
   * Does again some blocking work whose ending an older format could not hold. The code is told of
   * a failure only if an earlier run went on from one, as under disk format 5.
   */
  private void redo(TaskCall work, boolean threwBefore, int step, int nextAnswer) {
    shard.host().stats().add(HostStats.Event.TASK_WORK_REDONE);
    work.sender.accept(
        answer ->
            shard.run(
                () -> {
                  if (work.undecidedBy(answer) && !threwBefore) {
                    closer.answer(UnfinishedTaskAnswers.WORK_FAILED);
                  } else if (!closer.closed()) {
                    run.tell(work, answer);
                    replay(step, nextAnswer);
                  }
                }));
  }
}
