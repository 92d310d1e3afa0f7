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
import dev.tern.api.spi.NewerArgument;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.Check;
import dev.tern.core.MemoryErrors;
import dev.tern.core.caller.Caller;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.SlowCalls;
import dev.tern.core.state.LiveState;
import dev.tern.core.task.RunEnding.Cause;
import dev.tern.core.task.TaskCall.Kind;
import dev.tern.core.task.TaskCall.State;
import dev.tern.core.task.ToldFailures.ToldFailure;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a method that awaits other actors. It holds no lock and no state, so it blocks
 * nothing.
 *
 * <p>No update leaves until the {@link TaskLog} durably holds the answers that led to it, in their
 * order. A later run is first told those same answers, and goes on only if it has then made the
 * same calls. So all runs of a task are one run, or the caller is told that they are not.
 */
final class TaskRun implements TaskSender.Run, TaskReplay.Run {
  /** Any later, an update that another run of the task made may have been forgotten. */
  private static final long LONGEST_RUN_MS = 3 * 60_000;

  private static final String WORK_FAILED =
      "its blocking work keeps failing, and the task does not catch that; see the node's log";

  private final Shard shard;
  private final CallAttempt first;
  private final ActorType<?> type;
  private final TaskFailures failures;
  private final TaskLog log;
  private final InDoubtUpdates exposures;
  private final OutcomeReleaser releases;
  private final TaskCalls code;
  private final ToldFailures told;
  private final StepWriter nextStep;
  private final TaskSender sender;
  private final RunCloser closer;
  private final UncaughtFailures uncaught;
  private final long beganMs;

  /** By number, the calls whose last answer the code has not been told. */
  private final Map<Integer, TaskCall> open = new LinkedHashMap<>();

  private boolean hasReadLog;
  private boolean replaying = true;
  private boolean advancing;

  private @Nullable CompletableFuture<byte[]> running;

  /** What the code's future came to. */
  private @Nullable Answer result;

  /** What it failed with, unless that is known to be final. */
  private @Nullable Throwable ending;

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
    this.failures = new TaskFailures(shard.host().failures(), attempt);
    this.log = log;
    this.exposures = new InDoubtUpdates(log);
    this.releases = new OutcomeReleaser(shard, exposures);
    this.code =
        new TaskCalls(
            shard.host().loop(),
            caller,
            catalog,
            log,
            attempt,
            this::asked,
            thrown -> failures.report(thrown, true));
    this.beganMs = shard.host().loop().millis();
    this.told = new ToldFailures(log, code, beganMs);
    this.nextStep = new StepWriter(log, code, told, exposures, releases);
    this.sender = new TaskSender(shard, attempt, log, exposures, relays, this);
    this.closer = new RunCloser(shard.host().stats(), log, nextStep, onEnd);
    this.uncaught = new UncaughtFailures(log, closer, this::workFailed);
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

  void start(boolean actorDeleted) {
    count(HostStats.Event.TASK);
    join(first);
    log.load(
        outcome -> {
          hasReadLog = true;
          if (outcome != null) {
            count(HostStats.Event.CALL_REPEATED);
            closer.answerAfterCommit(outcome);
          } else if (actorDeleted && log.earlier().isEmpty()) {
            closer.answerAfterCommit(LiveState.WAS_DELETED);
          } else if (!closer.closed()) {
            shard.host().slowCalls().pace(first, mayRun -> shard.run(() -> begin(mayRun)));
          }
        });
  }

  private void begin(boolean mayRun) {
    if (!closer.closed() && mayRun) {
      run();
    } else if (!closer.closed()) {
      closer.refuse(SlowCalls.TOO_MANY);
    }
  }

  /** Has an attempt wait for this run, which tries again the updates that got no answer. */
  void join(CallAttempt attempt) {
    closer.add(attempt);
    open.values().stream().filter(it -> it.state == State.STALLED).toList().forEach(sender::send);
  }

  /** Ends the run. From here on it logs nothing, and its code is told nothing. */
  @Override
  public void abandon() {
    interrupt(CUT_SHORT);
  }

  @Override
  public boolean overdue() {
    return shard.host().loop().millis() - beganMs > LONGEST_RUN_MS;
  }

  /** Ends an {@link #overdue} run. If it has only waited for itself, so will the next. */
  void expire() {
    if (nextStep.hasProgressed() || open.values().stream().anyMatch(TaskCall::updates)) {
      abandon();
    } else {
      fault(CUT_SHORT, "a run got no further in three minutes; see its blocking work and futures");
    }
  }

  private void run() {
    if (shard.host().bans().objection(first) instanceof Answer banned) {
      // Only the log can tell that nothing of the task has happened.
      closer.answer(log.earlier().isEmpty() ? banned : QUARANTINED);
      return;
    }
    code.expect(log.earlier());
    try {
      running = type.start(method(), new Input(first.call().arguments()), code);
    } catch (Malformed e) {
      if (LiveState.awaitsBuild(e, type, shard.host().deployed())) {
        closer.refuse(LiveState.NEWER_ARGUMENT);
      } else {
        Answer invalid = failures.malformed(e);
        closer.answer(log.earlier().isEmpty() ? invalid : DIVERGED);
      }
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
                shard.host().loop().execute(() -> shard.run(() -> returned(value, failure))));
    new TaskReplay(shard, log, code, nextStep, exposures, closer, this).start();
  }

  @Override
  public @Nullable TaskCall openCall(int number) {
    return open.get(number);
  }

  @Override
  public void workFailed() {
    fault(INTERRUPTED, WORK_FAILED);
  }

  @Override
  public void caughtUp() {
    if (open.values().stream().anyMatch(this::mayHoldUndoneVersion)) {
      closer.answer(log.outdated());
      return;
    }
    if (!exposures.takeOver(open.values(), shard.host().cluster().topology())) {
      abandon();
      return;
    }
    replaying = false;
    FailureFindings findings = log.findings();
    open.values().forEach(it -> it.renewsIfLost = findings.isToRenew(it.number));
    List<TaskCall> unsent =
        open.values().stream()
            .filter(TaskCall::underWay)
            .filter(it -> it.renewals == 0 || !nextStep.calls().contains(it))
            .toList();
    if (log.earlier().isEmpty()) {
      unsent.stream().filter(it -> it.kind == Kind.READ).forEach(sender::send);
    } else {
      count(HostStats.Event.TASK_RESUMED);
      log.mark();
      noteWork();
      // Retries may write nothing for long, and a crash would then make their updates look young.
      shard.meta().saveClockIfAheadS(0);
      // The last step may have been read before it was confirmed.
      shard.afterCommit(() -> unsent.forEach(sender::send));
    }
    advance();
  }

  /** A restore takes versions back, and they are then used again for other states. */
  private boolean mayHoldUndoneVersion(TaskCall call) {
    return (call.holdsOthersVersion || call.callsTask) && log.predatesRestore(0);
  }

  private void asked(TaskCall call) {
    if (!replaying && mayHoldUndoneVersion(call)) {
      closer.answer(log.outdated());
      return;
    }
    open.put(call.number, call);
    if (call.kind == Kind.REGIONAL_UPDATE && !closer.closed()) {
      log.delayMove();
    }
    if (call.kind != Kind.READ) {
      told.asked(call);
      nextStep.calls().add(call);
      advanceSoon();
    } else if (!replaying) {
      sender.send(call);
    }
  }

  /**
   * The code never learns that an update got no answer. It might make up for an update that another
   * attempt, of this run or an earlier one, has applied or still will.
   */
  @Override
  public void answered(TaskCall call, Answer answer) {
    if (closer.closed() || call.awaitsVerdictAfter(answer)) {
      releases.heard(call, answer);
      return;
    }
    if (call.lostBy(answer) && call.renewsIfLost) {
      nextStep.retract(call);
    } else if (call.lostBy(answer)) {
      call.state = State.FAILED;
      call.failure = answer;
    } else if (!call.undecidedBy(answer)) {
      hear(call, answer);
    } else if (call.worthRepeating(answer, shard.host().loop().millis())) {
      sender.send(call);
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
        !closer.closed()
            && open.values().stream().anyMatch(it -> it.kind == Kind.BLOCKING && it.underWay()));
  }

  private void hear(TaskCall call, Answer answer) {
    nextStep.hear(call, answer);
    tell(call, answer);
  }

  @Override
  public void tell(TaskCall call, Answer answer) {
    releases.heard(call, answer);
    call.tentative = call.updates() && answer instanceof Answer.Tentative;
    if (!call.tentative) {
      open.remove(call.number);
    }
    try {
      told.tell(call, answer);
    } catch (RunStopped e) {
      stopped(e);
    } catch (RuntimeException e) {
      failures.report(e, true);
      if (call.updates() || e instanceof NewerArgument) {
        // The answer stays out of the log, which would else say that it led to no call.
        closer.answer(UnfinishedTaskAnswers.RESULT_UNREADABLE);
      }
    }
  }

  /**
   * Earlier runs got further than one that is stopped as it replays them, so it decides nothing.
   * Otherwise the task ends as if its code had thrown.
   */
  private void stopped(RunStopped stop) {
    if (closer.closed() || result != null) {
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
    ending = stop;
    nextStep.runStopped();
    replaying = false;
    advanceSoon();
  }

  private void returned(byte @Nullable [] value, @Nullable Throwable failure) {
    Throwable thrown =
        failure instanceof CompletionException && failure.getCause() instanceof Throwable cause
            ? cause
            : failure;
    if (thrown instanceof RunStopped stop) {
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
    // Blocking work that failed has been counted, and a run that has ended decides nothing.
    result =
        thrown == null
            ? TaskFailures.unlessTooLarge(code.confirmation(value))
            : failures.rejection(thrown, told.areLogged() && !closer.closed());
    ending = thrown;
    advance();
  }

  /** In a turn of its own, so that answers which arrive together share a step. */
  private void advanceSoon() {
    if (!advancing && !replaying) {
      advancing = true;
      shard.host().loop().execute(() -> shard.run(this::advance));
    }
  }

  private void advance() {
    advancing = false;
    if (closer.closed() || replaying || (result == null && codeHasEnded())) {
      return;
    }
    if (endsForUncaughtFailure() || sender.awaitsDirectory(nextStep.calls())) {
      return;
    }
    if (nextStep.calls().isEmpty()) {
      finishOrStall();
    } else {
      logStep();
    }
  }

  /** True a turn before {@link #returned} hears how. */
  private boolean codeHasEnded() {
    return running != null && running.isDone();
  }

  /** What the code has asked since such a failure leaves only if it may make up for it. */
  private boolean endsForUncaughtFailure() {
    if (ending == null || told.isWhollyLost(ending)) {
      return false;
    }
    for (ToldFailure failure : told.uncaughtBehind(ending, !exposures.isEmpty())) {
      if (!nextStep.calls().isEmpty() && (exposures.isEmpty() || told.mustSend(nextStep.calls()))) {
        // A neighbour's failure is logged with them, and is looked at again once they have left.
        ending = exposures.isEmpty() ? null : ending;
        return false;
      }
      if (uncaught.endRunFor(failure, ending)) {
        return true;
      }
    }
    return false;
  }

  private void finishOrStall() {
    if (result != null && open.values().stream().noneMatch(it -> it.updates() && !it.tentative)) {
      finish(
          ending != null && told.isWhollyLost(ending) && result instanceof Answer.Rejected it
              ? new Answer.Rejected(it.reason(), true)
              : result);
    } else if (!open.isEmpty() && open.values().stream().noneMatch(TaskCall::underWay)) {
      nothingUnderWay();
    }
  }

  @Override
  public void directorySaid(TaskCall call, boolean neverJoined) {
    if (neverJoined && !closer.closed() && nextStep.calls().remove(call)) {
      count(HostStats.Event.TASK_MISADDRESSED);
      call.awaited = null;
      hear(call, TaskFailures.NO_REGION);
    }
    advanceSoon();
  }

  private void logStep() {
    if (shard.batchFull()) {
      shard.afterCommit(this::advanceSoon);
    } else if (nextStep.write() instanceof List<TaskCall> logged) {
      if (logged.stream().anyMatch(it -> it.kind == Kind.BLOCKING)) {
        noteWork();
      }
      sender.sendAfterStep(logged, closer.latest());
      if (nextStep.calls().isEmpty()) {
        finishOrStall();
      } else {
        advanceSoon();
      }
    } else {
      abandon();
    }
  }

  /**
   * A failure that may pass is told only now. Any sooner, another branch's next step would log the
   * failure, and every retry would have to meet it again.
   */
  private void nothingUnderWay() {
    for (TaskCall call : open.values()) {
      if (call.state == State.STALLED) {
        interrupt(UnfinishedTaskAnswers.causedBy(Objects.requireNonNull(call.failure)));
        return;
      }
    }
    FailureFindings findings = log.findings();
    List<TaskCall> failed =
        open.values().stream()
            .filter(it -> it.state == State.FAILED)
            .sorted(Comparator.comparingInt(it -> findings.turnOf(it.number)))
            .toList();
    if (failed.isEmpty()) {
      closer.cannotGoOn(HostStats.Event.TASK_STRANDED, STRANDED);
    } else {
      tellFailures(failed);
    }
  }

  /**
   * Stops at the first that the code is seen to act on. If there is none it tells all, so that the
   * code's future fails if it can. Those that it is seen to catch go first, if need be in another
   * run.
   */
  private void tellFailures(List<TaskCall> failed) {
    nextStep.writeAnswers();
    for (TaskCall call : failed) {
      hear(call, Objects.requireNonNull(call.failure));
      boolean caught = told.last().wasSeenCaught();
      if (caught
          && log.isMarked()
          && log.findings().putOff(told.perhapsUncaught(false), told.perhapsUncaught(true))) {
        closer.answer(INTERRUPTED);
      } else if (!caught && call.updates() && result instanceof Answer.Confirmed) {
        uncaught.leaveToNextRun(told.last());
      }
      if (closer.closed()
          || result != null
          || codeHasEnded()
          || (caught && told.last().ledToCalls())) {
        break;
      }
    }
    advanceSoon();
  }

  private void finish(Answer outcome) {
    Check.that(nextStep.calls().isEmpty(), "a task ends with calls that are not in its log");
    if (log.finish(outcome)) {
      releases.finished();
      closer.answerAfterCommit(log.unlessOutdated(outcome));
    } else {
      abandon();
    }
  }

  /** Ends the run with no outcome, and leaves in the log what the next one will need. */
  private void interrupt(Answer why) {
    if (!closer.closed() && !replaying) {
      nextStep.writeAnswers();
      exposures.runEnded(open.values());
    }
    closer.answer(why);
  }

  /** Ends the run for a fault of the task's own. If no actor has changed, nothing is half done. */
  private void fault(Answer answer, String reason) {
    if (!closer.closed() && !replaying && exposures.isEmpty()) {
      log.unmark();
    }
    closer.answer(answer, Cause.FAULT, reason);
  }

  private void count(HostStats.Event event) {
    shard.host().stats().add(event);
  }
}
