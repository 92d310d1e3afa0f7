package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.task.TaskCall.Kind;
import dev.tern.core.task.TaskStep.Told;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one run's code has been told and has asked since its last step, until that is logged. */
final class StepWriter {
  private final TaskLog log;
  private final TaskCalls code;
  private final InDoubtUpdates exposures;
  private final OutcomeReleaser releases;
  private final UnloggedAnswers heard;
  private final List<TaskCall> calls = new ArrayList<>();

  /** The numbers of the updates, the work and the timed reads that are among those answers. */
  private final BitSet withOutcome = new BitSet(0);

  private int loggedCalls;

  /** The number of the latest sleep. No crash may start it afresh, so it needs a step. */
  private int lastSleep = -1;

  /** Whether a later run must know what has happened since, as when work has ended. */
  private boolean mustWrite;

  private boolean hasProgressed;

  StepWriter(TaskLog log, TaskCalls code, InDoubtUpdates exposures, OutcomeReleaser releases) {
    this.log = log;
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

  boolean isDue() {
    return !calls.isEmpty() || mustWrite || lastSleep >= loggedCalls;
  }

  /** Has the next step logged at once, if the code has been told anything since the last. */
  void keepAnswers() {
    mustWrite |= !heard.isEmpty();
  }

  void asked(TaskCall call) {
    if (call.kind != Kind.READ) {
      calls.add(call);
    } else if (call.wakeMs > TaskCall.AT_ONCE) {
      lastSleep = Math.max(lastSleep, call.number);
    }
  }

  /** A read's time limit counts across runs only once a step has that read. */
  void keepTimeOf(TaskCall call) {
    mustWrite |= call.number >= loggedCalls && log.hasSteps();
  }

  /** Takes an answer that the code is about to be told. */
  void hear(TaskCall call, Answer answer) {
    heard.add(new Told(call.number, answer, call.resultMark));
    // A later run would find that the time of such a read is up.
    boolean isDated = call.kind == Kind.READ && call.isTimed() && call.number < loggedCalls;
    // And it would hear what has come since ahead of a sleep that is over.
    boolean hasWoken = call.wakeMs > TaskCall.AT_ONCE && call.number < loggedCalls;
    withOutcome.set(call.number, call.logged || isDated || hasWoken);
    mustWrite |= call.kind == Kind.BLOCKING || isDated;
  }

  void retract(TaskCall call) {
    heard.add(Told.retraction(call.number));
    mustWrite = true;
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
    logged(step, calls);
    calls.clear();
    loggedCalls = code.count();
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
            .withCalls(
                part.digest().withMarks(loggedCalls, marks),
                code.work().between(loggedCalls, part.calls()));
    if (!log.append(step)) {
      return null;
    }
    loggedCalls = part.calls();
    code.work().logged(loggedCalls);
    hasProgressed |= part.heard().isEmpty() || !part.heard().stream().allMatch(Told::isRetraction);
    boolean isLast = heard.fitOneStep();
    if (isLast) {
      releases.logged();
      withOutcome.clear();
      mustWrite = false;
    }
    heard.removeFirst();
    List<TaskCall> logged = new ArrayList<>(calls);
    Predicate<TaskCall> later = it -> !isLast && (it.number >= part.calls() || it.renewals > 0);
    logged.removeIf(later);
    calls.removeIf(later.negate());
    logged(step, logged);
    return logged;
  }

  /** Logs what a run that has to wait has heard, so that the next need not ask for it again. */
  void writeAnswers() {
    if (!calls.isEmpty() || !heard.fitOneStep()) {
      writeOutcomes();
    } else if (!withOutcome.isEmpty()) {
      write();
    }
  }

  /**
   * Logs how updates and work have ended, and not what the code made of that, so that a mended
   * build may make something else of it. The run must log no step after this.
   */
  void writeOutcomes() {
    for (boolean isLast = false; !isLast; heard.removeFirst()) {
      isLast = heard.fitOneStep();
      List<Told> outcomes =
          heard.first().heard().stream()
              .filter(it -> withOutcome.get(it.call()) && !it.isRetraction())
              .toList();
      if (!outcomes.isEmpty() && !log.append(TaskStep.ofOutcomes(outcomes, log.now()))) {
        return;
      }
      hasProgressed |= !outcomes.isEmpty();
    }
    releases.logged();
  }

  private void logged(TaskStep step, List<TaskCall> added) {
    added.forEach(it -> it.logged = true);
    exposures.logged(step, added);
  }
}
