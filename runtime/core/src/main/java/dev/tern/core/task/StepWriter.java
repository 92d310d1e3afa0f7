package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.task.TaskCall.Kind;
import dev.tern.core.task.TaskStep.Told;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one run's code has been told and has asked since its last step, until that is logged. */
final class StepWriter {
  private final TaskLog log;
  private final InDoubtUpdates exposures;
  private final OutcomeReleaser releases;
  private final UnloggedAnswers heard;
  private final List<TaskCall> calls = new ArrayList<>();

  /** By number, the calls whose failures the code was told. A retry may fare better. */
  private final Set<Integer> failures = new HashSet<>(0);

  private boolean readFailed;
  private boolean heardOfUpdates;
  private boolean runWasStopped;
  private boolean hasWritten;

  StepWriter(TaskLog log, TaskCalls code, InDoubtUpdates exposures, OutcomeReleaser releases) {
    this.log = log;
    this.exposures = exposures;
    this.releases = releases;
    this.heard = new UnloggedAnswers(code);
  }

  /** The calls that may not leave until the next step is logged. */
  List<TaskCall> calls() {
    return calls;
  }

  Set<Integer> failures() {
    return failures;
  }

  /** Whether one of the {@link #failures} is a query's. */
  boolean readFailed() {
    return readFailed;
  }

  boolean hasWritten() {
    return hasWritten;
  }

  /** Takes an answer that the code is about to be told. */
  void hear(TaskCall call, Answer answer) {
    heard.add(new Told(call.number, call.work == null ? answer : call.work.inLog()));
    heardOfUpdates |= call.updates();
  }

  /** Says that the next answer is a failure, which a retry need not meet. */
  void expectFailureOf(TaskCall call) {
    writeAnswers();
    failures.add(call.number);
    readFailed |= call.kind == Kind.READ;
  }

  /** Only the last failure is known to be caught. To log one that is not would doom every retry. */
  boolean mayHoldUncaughtFailure() {
    return failures.size() > 1 && (readFailed || !log.haveSettled(failures));
  }

  /** Says that the calls so far are those of a step that an earlier run logged. */
  void replayed(TaskStep step) {
    exposures.logged(step, calls);
    calls.clear();
  }

  /**
   * Logs as much as one step holds, and returns the calls that the code had made by then. Returns
   * null if that cannot be done here and now.
   */
  @Nullable List<TaskCall> write() {
    UnloggedAnswers.Part part = heard.first();
    TaskStep step = new TaskStep(part.heard(), part.fingerprint(), log.now());
    if (!log.append(step)) {
      return null;
    }
    hasWritten = true;
    if (heard.fitOneStep()) {
      releases.logged();
      heardOfUpdates = false;
      failures.clear();
      readFailed = false;
    }
    heard.removeFirst();
    List<TaskCall> logged = new ArrayList<>(calls);
    logged.removeIf(it -> it.number >= part.calls());
    calls.subList(0, logged.size()).clear();
    exposures.logged(step, logged);
    return logged;
  }

  /** A replay of such a run's last answers would be stopped too, or go another way. */
  void runStopped() {
    runWasStopped = true;
  }

  /** Logs the answers to updates, so that a retry need not ask after they are forgotten. */
  void writeAnswers() {
    if (heardOfUpdates
        && !runWasStopped
        && calls.isEmpty()
        && failures.isEmpty()
        && heard.fitOneStep()) {
      write();
    }
  }
}
