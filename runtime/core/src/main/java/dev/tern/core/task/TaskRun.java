package dev.tern.core.task;

import static dev.tern.core.task.UnfinishedTaskAnswers.CUT_SHORT;
import static dev.tern.core.task.UnfinishedTaskAnswers.DIVERGED;
import static dev.tern.core.task.UnfinishedTaskAnswers.INTERRUPTED;
import static dev.tern.core.task.UnfinishedTaskAnswers.QUARANTINED;
import static dev.tern.core.task.UnfinishedTaskAnswers.STRANDED;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.Catalog;
import dev.tern.core.Check;
import dev.tern.core.Limits;
import dev.tern.core.MemoryErrors;
import dev.tern.core.caller.Caller;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.SlowCalls;
import dev.tern.core.state.LiveState;
import dev.tern.core.task.RunEnding.Cause;
import dev.tern.core.task.TaskCall.Kind;
import dev.tern.core.task.TaskCall.State;
import dev.tern.core.task.TaskStep.Told;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a method that awaits other actors. It holds no lock and no state, so it blocks
 * nothing.
 *
 * <p>No update leaves until the {@link TaskLog} durably holds the answers that led to it, in their
 * order. A later run is first told those same answers, and goes on only if it has then made the
 * same calls. So all runs of a task are one run, or the caller is told that they are not.
 */
final class TaskRun {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRun.class);

  /** Any later, an update that another run of the task made may have been forgotten. */
  private static final long LONGEST_RUN_MS = 3 * 60_000;

  private static final String WORK_FAILED =
      "its blocking work keeps failing, and the task does not catch that; see the node's log";

  private final Shard shard;
  private final CallAttempt first;
  private final ActorType<?> type;
  private final TaskFailures failures;
  private final PacedAnswers answers;
  private final TaskLog log;
  private final InDoubtUpdates exposures;
  private final OutcomeReleaser releases;
  private final TaskUpdateRelay relays;
  private final TaskCalls code;
  private final Consumer<RunEnding> onEnd;
  private final long beganMs;
  private final List<CallAttempt> attempts = new ArrayList<>(1);

  /** By number, the calls whose last answer the code has not been told. */
  private final Map<Integer, TaskCall> open = new LinkedHashMap<>();

  /** The calls that wait for the next step to be logged, and the answers that it will hold. */
  private final List<TaskCall> unlogged = new ArrayList<>();

  private final UnloggedAnswers heard;
  private boolean hasReadLog;
  private boolean heardOfUpdates;
  private boolean replaying = true;
  private boolean advancing;
  private boolean ended;
  private boolean wasStopped;
  private boolean progressed;

  /**
   * By number, the failures that the code was told and the log was not. A retry may fare better.
   */
  private final Set<Integer> unloggedFailures = new HashSet<>(0);

  /** Whether one of those is a query's. */
  private boolean readFailed;

  /** What the code's future came to. */
  private @Nullable Answer result;

  TaskRun(
      Shard shard,
      Caller caller,
      TaskUpdateRelay relays,
      Catalog catalog,
      CallAttempt attempt,
      TaskLog log,
      Consumer<RunEnding> onEnd) {
    this.shard = shard;
    this.first = attempt;
    this.type = Objects.requireNonNull(catalog.type(attempt.call().actor().type()));
    this.failures = new TaskFailures(shard.site().failures(), attempt);
    this.answers = new PacedAnswers(shard, attempt);
    this.log = log;
    this.exposures = new InDoubtUpdates(log);
    this.releases = new OutcomeReleaser(shard, exposures);
    this.relays = relays;
    this.onEnd = onEnd;
    this.code =
        new TaskCalls(
            shard.site().loop(),
            caller,
            catalog.services(),
            log,
            attempt,
            this::asked,
            thrown -> failures.report(thrown, true));
    this.heard = new UnloggedAnswers(code);
    this.beganMs = shard.site().loop().millis();
  }

  int method() {
    return first.call().method();
  }

  boolean hasReadLog() {
    return hasReadLog;
  }

  boolean canLog() {
    return log.isCurrent();
  }

  private long ageMs() {
    return shard.site().loop().millis() - beganMs;
  }

  void start(boolean actorDeleted) {
    count(HostStats.Event.TASK);
    join(first);
    log.load(
        outcome -> {
          hasReadLog = true;
          if (outcome != null) {
            count(HostStats.Event.CALL_REPEATED);
            end(CallAttempt::answerAfterCommit, outcome);
          } else if (actorDeleted && log.earlier().isEmpty()) {
            end(CallAttempt::answerAfterCommit, LiveState.WAS_DELETED);
          } else if (!ended) {
            shard.site().slowCalls().pace(first, mayRun -> shard.run(() -> begin(mayRun)));
          }
        });
  }

  private void begin(boolean mayRun) {
    if (!ended && mayRun) {
      run();
    } else if (!ended) {
      refuse(SlowCalls.TOO_MANY);
    }
  }

  /** Unless an earlier run has made calls, nothing has happened, and this leaves no doubt. */
  private void refuse(Answer refusal) {
    if (log.earlier().isEmpty()) {
      attempts.forEach(CallAttempt::shelter);
    }
    end(CallAttempt::answer, refusal);
  }

  /** Has an attempt wait for this run, which tries again the updates that got no answer. */
  void join(CallAttempt attempt) {
    attempt.expose();
    attempts.removeIf(CallAttempt::answered);
    attempts.add(attempt);
    open.values().stream().filter(it -> it.state == State.STALLED).toList().forEach(this::send);
  }

  /** Ends the run. From here on it logs nothing, and its code is told nothing. */
  void abandon() {
    interrupt(CUT_SHORT);
  }

  boolean overdue() {
    return ageMs() > LONGEST_RUN_MS;
  }

  /** Ends an {@link #overdue} run. If it has only waited for itself, so will the next. */
  void expire() {
    if (progressed || open.values().stream().anyMatch(TaskCall::updates)) {
      abandon();
    } else {
      fault(CUT_SHORT, "a run got no further in three minutes; see its blocking work and futures");
    }
  }

  private void run() {
    if (shard.site().quarantine().objection(first) instanceof Answer banned) {
      // Only the log can tell that nothing of the task has happened.
      end(CallAttempt::answer, log.earlier().isEmpty() ? banned : QUARANTINED);
      return;
    }
    CompletableFuture<byte[]> running;
    try {
      running = type.start(method(), new Input(first.call().arguments()), code);
    } catch (Malformed e) {
      if (LiveState.awaitsBuild(e, type, shard.site().deployed())) {
        refuse(LiveState.NEWER_ARGUMENT);
        return;
      }
      if (e.getCause() != null) {
        failures.report(e, true);
      }
      end(
          CallAttempt::answer,
          log.earlier().isEmpty()
              ? new Answer.Invalid(
                  Answer.Flaw.MALFORMED, "the arguments do not fit the method: " + e.getMessage())
              : DIVERGED);
      return;
    } catch (RunStopped e) {
      stopped(e);
      return;
    } catch (Throwable e) {
      running = CompletableFuture.failedFuture(e);
    }
    var _ =
        running.whenComplete(
            (value, failure) ->
                shard.site().loop().execute(() -> shard.run(() -> returned(value, failure))));
    replay(0, 0);
  }

  /** Tells the code what earlier runs were told, from one answer of one step on. */
  private void replay(int fromStep, int fromAnswer) {
    List<TaskStep> steps = log.earlier();
    for (int at = fromStep; at < steps.size(); at++) {
      TaskStep step = steps.get(at);
      for (int i = at == fromStep ? fromAnswer : 0; i < step.heard().size(); i++) {
        Told told = step.heard().get(i);
        TaskCall call = open.get(told.call());
        if (call == null) {
          cannotGoOn(HostStats.Event.TASK_DIVERGED, DIVERGED);
          return;
        }
        if (call.work != null && !call.work.recall(told.answer())) {
          redo(call, BlockingCall.threw(told.answer()), at, i + 1);
          return;
        }
        tell(call, told.answer());
        if (ended) {
          return;
        }
      }
      if (!step.isAmendment() && step.fingerprint() != code.fingerprint()) {
        cannotGoOn(HostStats.Event.TASK_DIVERGED, DIVERGED);
        return;
      }
      exposures.logged(step, unlogged);
      unlogged.clear();
    }
    resume();
  }

  /**
   * Does again some blocking work whose ending the log could not hold. The code is told of a
   * failure only if an earlier run went on from one.
   */
  private void redo(TaskCall work, boolean threwBefore, int step, int nextAnswer) {
    count(HostStats.Event.TASK_WORK_REDONE);
    work.sender.accept(
        answer ->
            shard.run(
                () -> {
                  if (work.undecidedBy(answer) && !threwBefore) {
                    fault(INTERRUPTED, WORK_FAILED);
                  } else if (!ended) {
                    tell(work, answer);
                    replay(step, nextAnswer);
                  }
                }));
  }

  private void resume() {
    if (!exposures.takeOver(open.values(), shard.site().cluster().topology())) {
      abandon();
      return;
    }
    replaying = false;
    List<TaskCall> unsent = open.values().stream().filter(TaskCall::underWay).toList();
    if (log.earlier().isEmpty()) {
      unsent.stream().filter(it -> it.kind == Kind.READ).forEach(this::send);
    } else {
      count(HostStats.Event.TASK_RESUMED);
      log.mark();
      noteWork();
      // Retries may write nothing for long, and a crash would then make their updates look young.
      shard.meta().saveClockIfAheadS(0);
      // The last step may have been read before it was confirmed.
      shard.afterCommit(() -> unsent.forEach(this::send));
    }
    advance();
  }

  private void asked(TaskCall call) {
    open.put(call.number, call);
    if (call.kind == Kind.REGIONAL_UPDATE && !ended) {
      log.delayMove();
    }
    if (call.kind != Kind.READ) {
      unlogged.add(call);
      advanceSoon();
    } else if (!replaying) {
      send(call);
    }
  }

  private void send(TaskCall call) {
    if (overdue()) {
      abandon();
      return;
    }
    Topology topology = shard.site().cluster().topology();
    call.sentAt(shard.site().loop().millis());
    InDoubtUpdate sent = log.now();
    Consumer<Answer> listener =
        answer ->
            answers.give(
                () -> {
                  exposures.answered(call, sent, answer);
                  answered(call, answer);
                });
    if (call.regional != null && topology.successor(exposures.regionOf(call)) != sent.region()) {
      relays.send(topology.successor(exposures.regionOf(call)), call.relayed(), listener);
    } else {
      call.sender.accept(listener);
    }
  }

  /**
   * The code never learns that an update got no answer. It might make up for an update that another
   * attempt, of this run or an earlier one, has applied or still will.
   */
  private void answered(TaskCall call, Answer answer) {
    if (ended || (call.tentative && answer instanceof Answer.Tentative)) {
      releases.heard(call, answer);
      return;
    }
    if (!call.undecidedBy(answer)) {
      hear(call, answer);
    } else if (call.worthRepeating(answer, shard.site().loop().millis())) {
      send(call);
    } else {
      call.state = call.updates() ? State.STALLED : State.FAILED;
      call.failure = answer;
    }
    if (call.kind == Kind.BLOCKING) {
      noteWork();
    }
    advanceSoon();
  }

  private void noteWork() {
    log.noteWork(
        !ended && open.values().stream().anyMatch(it -> it.kind == Kind.BLOCKING && it.underWay()));
  }

  private void hear(TaskCall call, Answer answer) {
    heard.add(new Told(call.number, call.work == null ? answer : call.work.inLog()));
    heardOfUpdates |= call.updates();
    tell(call, answer);
  }

  private void tell(TaskCall call, Answer answer) {
    releases.heard(call, answer);
    call.tentative = call.updates() && answer instanceof Answer.Tentative;
    if (!call.tentative) {
      open.remove(call.number);
    }
    try {
      call.listener.accept(answer);
    } catch (RunStopped e) {
      stopped(e);
    } catch (RuntimeException e) {
      failures.report(e, true);
      if (call.updates()) {
        // The answer stays out of the log, which would else say that it led to no call.
        end(CallAttempt::answer, UnfinishedTaskAnswers.RESULT_UNREADABLE);
      }
    }
  }

  /**
   * Earlier runs got further than one that is stopped as it replays them, so it decides nothing.
   * Otherwise the task ends as if its code had thrown.
   */
  private void stopped(RunStopped stop) {
    if (ended || result != null) {
      return;
    }
    failures.report(stop, true);
    if (!shard.stoppedRuns().convicts(stop, first)) {
      abandon();
      return;
    }
    if (replaying && !log.earlier().isEmpty()) {
      fault(INTERRUPTED, String.valueOf(stop.getMessage()));
      return;
    }
    result = new Answer.Rejected(String.valueOf(stop.getMessage()), false);
    wasStopped = true;
    replaying = false;
    advanceSoon();
  }

  private void returned(byte @Nullable [] value, @Nullable Throwable failure) {
    if ((failure instanceof CompletionException ? failure.getCause() : failure)
        instanceof RunStopped stop) {
      stopped(stop);
    }
    if (result != null) {
      return;
    }
    if (failure != null && MemoryErrors.within(failure) != null) {
      // Another run may have the memory, so this one decides nothing.
      failures.report(failure, false);
      fault(CUT_SHORT, "the task's code ran out of memory");
      return;
    }
    if (failure != null) {
      boolean wrapped = failure instanceof CompletionException && failure.getCause() != null;
      // Blocking work that failed has been counted, and a run that has ended decides nothing.
      boolean counted = unloggedFailures.isEmpty() && !ended;
      result = failures.rejection(wrapped ? failure.getCause() : failure, counted);
    } else if (value != null && value.length > Limits.RESULT_BYTES) {
      result = TaskFailures.RESULT_TOO_LARGE;
    } else {
      result = new Answer.Confirmed(code.version(), value);
    }
    advance();
  }

  /** In a turn of its own, so that answers which arrive together share a step. */
  private void advanceSoon() {
    if (!advancing && !replaying) {
      advancing = true;
      shard.site().loop().execute(() -> shard.run(this::advance));
    }
  }

  private void advance() {
    advancing = false;
    if (ended || replaying || awaitsDirectory()) {
      return;
    }
    if (!unlogged.isEmpty()
        && unloggedFailures.size() > 1
        && (readFailed || !log.haveSettled(unloggedFailures))) {
      // Only the last is known to be caught. Logging one that is not would doom every retry.
      Cause cause = readFailed ? Cause.WAITING : Cause.SEVERAL_FAILURES;
      end(CallAttempt::answer, INTERRUPTED, cause, WORK_FAILED);
    } else if (!unlogged.isEmpty() && shard.batchFull()) {
      shard.afterCommit(this::advanceSoon);
    } else if (!unlogged.isEmpty() && !logStep()) {
      abandon();
    } else if (!unlogged.isEmpty()) {
      advanceSoon();
    } else if (result != null
        && open.values().stream().noneMatch(it -> it.updates() && !it.tentative)) {
      finish(result);
    } else if (!open.isEmpty() && open.values().stream().noneMatch(TaskCall::underWay)) {
      nothingUnderWay();
    }
  }

  /**
   * An update for a region that has not joined would be refused for ever, and once it is logged an
   * attempt may be under way. So the directory is asked first.
   */
  private boolean awaitsDirectory() {
    boolean awaits = false;
    for (TaskCall call : unlogged) {
      if (shard.site().cluster().topology().lacks(call.birthRegion)) {
        awaits = true;
        askDirectory(call);
      }
    }
    return awaits;
  }

  private void askDirectory(TaskCall call) {
    if (!call.atDirectory) {
      call.atDirectory = true;
      shard
          .site()
          .regionCheck()
          .neverJoined(call.birthRegion, sure -> answers.give(() -> directorySaid(call, sure)));
    }
  }

  private void directorySaid(TaskCall call, boolean neverJoined) {
    call.atDirectory = false;
    if (neverJoined && !ended && unlogged.remove(call)) {
      count(HostStats.Event.TASK_MISADDRESSED);
      call.awaited = null;
      hear(call, TaskFailures.NO_REGION);
    }
    advanceSoon();
  }

  /** Logs as much as one step holds, and lets go the calls that the code had made by then. */
  private boolean logStep() {
    UnloggedAnswers.Part part = heard.first();
    TaskStep step = new TaskStep(part.heard(), part.fingerprint(), log.now());
    if (!log.append(step)) {
      return false;
    }
    progressed = true;
    if (heard.fitOneStep()) {
      releases.logged();
      heardOfUpdates = false;
      unloggedFailures.clear();
      readFailed = false;
    }
    heard.removeFirst();
    List<TaskCall> logged = new ArrayList<>(unlogged);
    logged.removeIf(it -> it.number >= part.calls());
    unlogged.subList(0, logged.size()).clear();
    exposures.logged(step, logged);
    if (logged.stream().anyMatch(it -> it.kind == Kind.BLOCKING)) {
      noteWork();
    }
    logged.removeIf(this::runsInSameBatch);
    shard.afterCommit(() -> logged.forEach(this::send));
    return true;
  }

  /**
   * Logs the answers to updates, so that a retry need not ask for them after they are forgotten.
   * Not those of a run that was stopped: a replay of them would be stopped too, or go another way.
   */
  private void logAnswers() {
    if (heardOfUpdates
        && !wasStopped
        && unlogged.isEmpty()
        && unloggedFailures.isEmpty()
        && heard.fitOneStep()) {
      logStep();
    }
  }

  /**
   * An update of the task's own actor is written after its step, by the same shard. So it need not
   * wait for that step, nor the code for its commit: all that the code does next waits at the gate.
   */
  private boolean runsInSameBatch(TaskCall call) {
    if (call.ownUpdate == null || overdue()) {
      return false;
    }
    CallAttempt attempt =
        call.nestedIn(
            attempts.getLast(),
            answer -> shard.site().loop().execute(() -> answers.give(() -> ranOwn(call, answer))));
    if (attempt != null) {
      count(HostStats.Event.CALL);
      call.state = State.SENT;
      log.callActor(attempt);
    }
    return attempt != null;
  }

  private void ranOwn(TaskCall call, Answer answer) {
    if (call.undecidedBy(answer)) {
      call.doubtful |= answer instanceof Answer.InDoubt;
      shard.afterCommit(() -> send(call));
    } else {
      answered(call, answer);
    }
  }

  /**
   * A failed read is told only now. Any sooner, another branch's next step would log the failure,
   * and every retry would have to meet it again.
   */
  private void nothingUnderWay() {
    for (TaskCall call : open.values()) {
      if (call.state == State.STALLED) {
        interrupt(UnfinishedTaskAnswers.causedBy(Objects.requireNonNull(call.failure)));
        return;
      }
    }
    for (TaskCall call : open.values()) {
      if (call.state == State.FAILED) {
        logAnswers();
        unloggedFailures.add(call.number);
        readFailed |= call.kind == Kind.READ;
        hear(call, Objects.requireNonNull(call.failure));
        advanceSoon();
        return;
      }
    }
    cannotGoOn(HostStats.Event.TASK_STRANDED, STRANDED);
  }

  private void finish(Answer outcome) {
    Check.that(unlogged.isEmpty(), "a task ends with calls that are not in its log");
    if (readFailed && outcome instanceof Answer.Rejected) {
      end(CallAttempt::answer, INTERRUPTED);
    } else if (!unloggedFailures.isEmpty() && outcome instanceof Answer.Rejected) {
      fault(INTERRUPTED, WORK_FAILED);
    } else if (log.finish(outcome)) {
      releases.finished();
      end(CallAttempt::answerAfterCommit, log.unlessOutdated(outcome));
    } else {
      abandon();
    }
  }

  /** Ends the run with no outcome, and leaves in the log what the next one will need. */
  private void interrupt(Answer why) {
    if (!ended && !replaying) {
      logAnswers();
      exposures.runEnded(open.values());
    }
    end(CallAttempt::answer, why);
  }

  private void cannotGoOn(HostStats.Event event, Answer.InDoubt why) {
    count(event);
    LOG.warn("{} of '{}': {}", first.method(), code.key(), why.reason());
    end(CallAttempt::answer, why);
  }

  /** Ends the run for a fault of the task's own. If no actor has changed, nothing is half done. */
  private void fault(Answer answer, String reason) {
    if (!ended && !replaying && exposures.isEmpty()) {
      log.unmark();
    }
    end(CallAttempt::answer, answer, Cause.FAULT, reason);
  }

  private void end(BiConsumer<CallAttempt, Answer> how, Answer answer) {
    Cause cause = UnfinishedTaskAnswers.willPass(answer) ? Cause.WAITING : Cause.FAULT;
    end(how, answer, cause, answer instanceof Answer.InDoubt it ? it.reason() : "");
  }

  private void end(BiConsumer<CallAttempt, Answer> how, Answer answer, Cause cause, String reason) {
    if (!ended) {
      ended = true;
      onEnd.accept(new RunEnding(cause, reason, progressed, Set.copyOf(unloggedFailures)));
      attempts.forEach(attempt -> how.accept(attempt, answer));
      log.release();
    }
  }

  private void count(HostStats.Event event) {
    shard.site().stats().add(event);
  }
}
