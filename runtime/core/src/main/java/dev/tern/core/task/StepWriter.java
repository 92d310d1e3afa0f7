package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.task.TaskStep.Told;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one run's code has been told and has asked since its last step, until that is logged. */
final class StepWriter {
  private final TaskLog log;
  private final TaskCalls code;
  private final ToldFailures failures;
  private final InDoubtUpdates exposures;
  private final OutcomeReleaser releases;
  private final UnloggedAnswers heard;
  private final List<TaskCall> calls = new ArrayList<>();

  private int loggedCalls;
  private boolean heardOfUpdates;
  private boolean runWasStopped;
  private boolean hasProgressed;

  StepWriter(
      TaskLog log,
      TaskCalls code,
      ToldFailures failures,
      InDoubtUpdates exposures,
      OutcomeReleaser releases) {
    this.log = log;
    this.failures = failures;
    this.exposures = exposures;
    this.releases = releases;
    this.code = code;
    this.heard = new UnloggedAnswers(code);
  }

  /** The calls that may not leave until the next step is logged. */
  List<TaskCall> calls() {
    return calls;
  }

  boolean hasProgressed() {
    return hasProgressed;
  }

  /** Takes an answer that the code is about to be told. */
  void hear(TaskCall call, Answer answer) {
    heard.add(new Told(call.number, call.work == null ? answer : call.work.inLog()));
    heardOfUpdates |= call.updates();
  }

  void retract(TaskCall call) {
    heard.add(Told.retraction(call.number));
    retracted(call);
  }

  /** An update that was lost then leaves again, with the step that says so. */
  void retracted(TaskCall call) {
    if (call.updates()) {
      call.renew();
      calls.add(call);
    }
  }

  /** Says that the calls so far are those of a step that an earlier run logged. */
  void replayed(TaskStep step) {
    exposures.logged(step, calls);
    calls.clear();
    loggedCalls = code.count();
    failures.logged();
  }

  /**
   * Logs as much as one step holds, and returns the calls that the code had made by then. Returns
   * null if that cannot be done here and now.
   */
  @Nullable List<TaskCall> write() {
    UnloggedAnswers.Part part = heard.first();
    List<Integer> marks = code.numbers().marks(loggedCalls, part.calls());
    TaskStep step =
        new TaskStep(part.heard(), part.fingerprint(), log.now())
            .withDigest(part.digest().withMarks(loggedCalls, marks));
    if (!log.append(step)) {
      return null;
    }
    loggedCalls = part.calls();
    hasProgressed |= part.heard().isEmpty() || !part.heard().stream().allMatch(Told::isRetraction);
    log.findings().clear();
    boolean isLast = heard.fitOneStep();
    if (isLast) {
      releases.logged();
      heardOfUpdates = false;
      failures.logged();
    }
    heard.removeFirst();
    List<TaskCall> logged = new ArrayList<>(calls);
    Predicate<TaskCall> later = it -> !isLast && (it.number >= part.calls() || it.renewals > 0);
    logged.removeIf(later);
    calls.removeIf(later.negate());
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
        && failures.areLogged()
        && heard.fitOneStep()) {
      write();
    }
  }
}
