package dev.tern.core.task;

import static dev.tern.core.task.UnfinishedTaskAnswers.CUT_SHORT;
import static dev.tern.core.task.UnfinishedTaskAnswers.DIVERGED;
import static dev.tern.core.task.UnfinishedTaskAnswers.QUARANTINED;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.Target;
import dev.tern.core.Check;
import dev.tern.core.caller.Caller;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.SlowCalls;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.LiveState;
import dev.tern.core.task.RunEnding.Cause;
import dev.tern.core.task.RunPhase.Halted;
import dev.tern.core.task.RunPhase.Replaying;
import dev.tern.core.task.RunPhase.Returned;
import dev.tern.core.task.RunPhase.Running;
import dev.tern.core.task.TaskCall.Kind;
import dev.tern.core.task.TaskCall.State;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a method that awaits other actors. It holds no lock and no state, so it blocks
 * nothing.
 *
 * <p>No update or work leaves until the {@link TaskLog} durably holds the answers that led to it,
 * in their order. A later run is first told those same answers, and goes on only if it has then
 * made the same calls. So all runs of a task are one run, or the caller is told that they are not.
 *
 * <p>The code is told only final answers. A failure that may pass ends the run once nothing else is
 * under way, and the next run makes that call again.
 */
final class TaskRun implements TaskSender.Run, TaskReplay.Run, TimeLimits.Run {
  /** Any later, an update that another run of the task made may have been forgotten. */
  private static final long LONGEST_RUN_MS = 3 * 60_000;

  /** A run that ends with something overdue may do so again, and must not spin. */
  private static final long SHORTEST_PAUSE_MS = 250;

  private final Shard shard;
  private final CallAttempt first;
  private final ActorType<?> type;
  private final TaskFailures failures;
  private final TaskLog log;
  private final TaskRunCharge memory;
  private final InDoubtUpdates exposures;
  private final OutcomeReleaser releases;
  private final TaskCalls code;
  private final OpenCalls open = new OpenCalls();
  private final StepWriter nextStep;
  private final TaskSender sender;
  private final TimeLimits limits;
  private final RunCloser closer;
  private final TaskReplay replay;
  private final HeaderTurns header;
  private final long beganMs;

  private RunPhase phase = new Replaying();
  private boolean hasReadLog;
  private boolean advancing;

  private @Nullable CompletableFuture<byte[]> running;

  TaskRun(
      Shard shard,
      Caller caller,
      TaskUpdateRelay relays,
      Catalog catalog,
      CallAttempt attempt,
      TaskLog log,
      TaskRunCharge memory,
      Consumer<RunEnding> onEnd) {
    this.shard = shard;
    this.first = attempt;
    this.type = Objects.requireNonNull(catalog.type(attempt.call().actor().type()));
    this.failures = new TaskFailures(shard, attempt);
    this.log = log;
    this.memory = memory;
    this.exposures = new InDoubtUpdates(log);
    this.releases = new OutcomeReleaser(shard, attempt.call().actor(), exposures);
    this.code =
        new TaskCalls(shard.host().loop(), caller, catalog, log, attempt, this::asked, failures);
    this.beganMs = shard.host().loop().millis();
    this.nextStep = new StepWriter(log, code, exposures, releases);
    PacedAnswers turns = new PacedAnswers(shard, attempt);
    this.sender = new TaskSender(shard, turns, log, exposures, relays, this);
    StalledCalls stalled = new StalledCalls(shard.host().loop(), open, sender::send);
    this.limits = new TimeLimits(shard, turns, stalled, this);
    this.closer = new RunCloser(shard.host().stats(), log, nextStep, this::dueInMs, onEnd);
    this.header = new HeaderTurns(shard, log, closer, this::advance);
    this.replay = new TaskReplay(shard, log, code, open, nextStep, exposures, closer, this);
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

  /** {@code ifNew} is what keeps the task from beginning, should its log show that it has not. */
  void start(@Nullable Answer ifNew) {
    count(HostStats.Event.TASK);
    join(first);
    log.load(
        outcome -> {
          hasReadLog = true;
          if (outcome != null) {
            count(HostStats.Event.CALL_REPEATED);
            closer.answerAfterCommit(outcome);
          } else if (ifNew instanceof Answer.Refused && log.earlier().isEmpty()) {
            closer.refuse(ifNew);
          } else if (ifNew != null && log.earlier().isEmpty()) {
            closer.answerAfterCommit(ifNew);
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
    open.all().stream().filter(it -> it.state == State.STALLED).toList().forEach(sender::send);
    if (phase instanceof Returned) {
      advanceSoon();
    }
  }

  /** Ends the run. From here on it logs nothing, and its code is told nothing. */
  @Override
  public void abandon() {
    saveProgress();
    closer.answer(CUT_SHORT);
  }

  @Override
  public boolean overdue() {
    return shard.host().loop().millis() - beganMs > LONGEST_RUN_MS;
  }

  /** Ends an {@link #overdue} run. If it has only waited for itself, so will the next. */
  void expire() {
    if (phase instanceof Halted halted) {
      endHalted(halted);
    } else if (nextStep.hasProgressed() || open.any(it -> it.updates() || it.isTimed())) {
      abandon();
    } else {
      saveProgress();
      closer.answer(
          CUT_SHORT,
          Cause.FAULT,
          "a run got no further in three minutes; see its blocking work and futures");
    }
  }

  /**
   * How soon the next run must begin, if this one ends now. One that fails ahead of what is due
   * brings no other forward, since that would fail too.
   */
  private long dueInMs(Cause cause) {
    boolean mayRepeat = cause == Cause.FAULT && !overdue();
    if (!mayRepeat && (log.hasWorkUnderWay() || (overdue() && cause == Cause.WAITING))) {
      return SHORTEST_PAUSE_MS;
    }
    long inMs = phase instanceof Halted ? RunEnding.NEVER : limits.dueInMs();
    return mayRepeat && inMs <= 0 ? RunEnding.NEVER : Math.max(inMs, SHORTEST_PAUSE_MS);
  }

  private void run() {
    if (shard.host().bans().objection(first) instanceof Answer banned) {
      // Only the log can tell that nothing of the task has happened.
      closer.answer(log.earlier().isEmpty() ? banned : QUARANTINED);
      return;
    }
    memory.hasArguments(first.call().arguments().length);
    code.expect(log.earlier());
    try {
      Input arguments = new Input(first.call().arguments());
      code.run(() -> running = type.start(method(), arguments, code.context()));
    } catch (Malformed e) {
      if (LiveState.awaitsBuild(e, type, shard.host().deployed())) {
        closer.refuse(LiveState.NEWER_ARGUMENT);
      } else {
        unfit(failures.malformed(e));
      }
      return;
    } catch (RunStopped e) {
      stopped(e);
      return;
    } catch (Throwable e) {
      running = CompletableFuture.failedFuture(e);
    }
    replay.start();
  }

  private void unfit(Answer invalid) {
    if (log.letter() != null && log.earlier().size() == 1) {
      phase = new Halted(DIVERGED, "", invalid);
      advanceSoon();
    } else {
      closer.answer(log.earlier().isEmpty() ? invalid : DIVERGED);
    }
  }

  @Override
  public void replayed(TaskStep step) {
    nextStep.replayed(step);
    limits.replayed(step);
  }

  @Override
  public void caughtUp(@Nullable TaskCall leftOut) {
    if (open.any(this::mayHoldUndoneVersion)) {
      closer.answer(log.outdated());
      return;
    }
    if (!exposures.takeOver(open.all(), shard.host().cluster().topology())) {
      abandon();
      return;
    }
    phase = new Running();
    open.all().forEach(it -> it.renewsIfLost = it.logged && !it.hasOwnKey && !it.isTimed());
    if (leftOut != null) {
      nextStep.retract(leftOut);
    }
    log.forgetEndedWork(open);
    List<TaskCall> unsent = open.all().stream().filter(this::isSentOnResuming).toList();
    open.all().forEach(it -> limits.resume(it, isSentOnResuming(it)));
    if (log.earlier().isEmpty()) {
      unsent.forEach(sender::send);
    } else {
      count(HostStats.Event.TASK_RESUMED);
      log.mark();
      noteWork();
      // Retries may write nothing for long, and a crash would then make their updates look young.
      shard.meta().saveClockIfAheadS(0);
      // The last step may have been read before it was confirmed.
      shard.afterCommit(() -> unsent.forEach(sender::send));
    }
    var _ =
        Objects.requireNonNull(running)
            .whenComplete(
                (value, failure) ->
                    shard.host().loop().execute(() -> shard.run(() -> returned(value, failure))));
    advance();
  }

  /** Work whose time is up is not started, but may have ended in time. */
  private boolean isSentOnResuming(TaskCall call) {
    return call.underWay()
        && (call.logged || (call.kind == Kind.READ && !call.isSleep()))
        && (call.kind != Kind.BLOCKING
            || !limits.isOverdue(call)
            || log.work().has(call, shard.host().loop().millis()));
  }

  /** A restore takes versions back, and they are then used again for other states. */
  private boolean mayHoldUndoneVersion(TaskCall call) {
    return (call.holdsOthersVersion || call.callsTask) && log.predatesRestore(0);
  }

  private void asked(TaskCall call) {
    boolean replaying = phase instanceof Replaying;
    if (phase instanceof Halted) {
      return;
    }
    if (!replaying && mayHoldUndoneVersion(call)) {
      closer.answer(log.outdated());
      return;
    }
    open.add(call);
    memory.hasOpen(open.all().size());
    nextStep.asked(call);
    if (call.isTimed()) {
      limits.asked(call, replaying);
    }
    if (call.kind == Kind.REGIONAL_UPDATE && !closer.closed()) {
      log.delayMove();
    }
    if (call.kind != Kind.READ) {
      advanceSoon();
    } else if (!replaying && call.isSleep()) {
      limits.wake(call);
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
    limits.answered(call);
    if (closer.closed() || open.get(call.number) == null || call.awaitsVerdictAfter(answer)) {
      releases.heard(call, answer);
      return;
    }
    if (!call.lostBy(answer) && !call.undecidedBy(answer)) {
      hear(call, answer);
    } else if (call.worthRepeating(answer, shard.host().loop().millis())) {
      sender.send(call);
    } else {
      failed(call, answer);
    }
    advanceSoon();
  }

  private void failed(TaskCall call, Answer answer) {
    call.failWith(answer);
    if (!awaits(call)) {
      return;
    }
    if (call.state == State.FAILED && call.isTimed()) {
      limits.failed(call);
      nextStep.keepTimeOf(call);
    } else if (!call.isLost()) {
      limits.stalled(call, answer);
    } else if (call.renewsIfLost) {
      nextStep.retract(call);
    }
  }

  @Override
  public boolean listens() {
    return !closer.closed() && !(phase instanceof Halted);
  }

  @Override
  public boolean awaits(TaskCall call) {
    return listens() && open.get(call.number) != null;
  }

  @Override
  public void retry(TaskCall call) {
    if (call.updates()) {
      nextStep.retract(call);
    } else {
      sender.send(call);
    }
    advanceSoon();
  }

  @Override
  public void timedOut(TaskCall call) {
    count(HostStats.Event.TASK_CALL_TIMED_OUT);
    if (call.failure instanceof Answer loss) {
      releases.heard(call, loss);
    }
    if (!call.logged) {
      nextStep.calls().remove(call);
    }
    call.state = State.TIMED_OUT;
    hear(call, Target.TIMED_OUT);
    advanceSoon();
  }

  private void noteWork() {
    log.noteWork(open.hasWorkUnderWay());
  }

  private void hear(TaskCall call, Answer answer) {
    nextStep.hear(call, answer);
    tell(call, answer);
  }

  @Override
  public void tell(TaskCall call, Answer answer) {
    releases.heard(call, answer);
    open.heard(call, answer);
    limits.ended(call);
    if (phase instanceof Halted) {
      return;
    }
    try {
      code.run(() -> call.listener.accept(answer));
    } catch (RunStopped e) {
      stopped(e);
    } catch (RuntimeException e) {
      halt(failures.unreadable(e));
    }
  }

  private void stopped(RunStopped stop) {
    if (!closer.closed() && (phase instanceof Replaying || phase instanceof Running)) {
      halt(failures.stopped(stop));
    }
  }

  private void returned(byte @Nullable [] value, @Nullable Throwable failure) {
    if (closer.closed() || !(phase instanceof Running)) {
      return;
    }
    RunPhase next =
        failure == null
            ? new Returned(TaskFailures.unlessTooLarge(new Answer.Confirmed(0, value)))
            : failures.phaseAfter(
                code.stages().worstBeside(failure), log.failures(), replay.toldFailures());
    if (next instanceof Halted it) {
      halt(it);
    } else {
      phase = next;
    }
    advance();
  }

  /** Earlier runs got further than one that fails as it replays them, so it decides nothing. */
  private void halt(Halted halted) {
    if (phase instanceof Replaying && !log.earlier().isEmpty()) {
      closer.answer(halted.answer(), halted.reason());
      return;
    }
    phase = halted;
    open.keepOnlyLogged();
    nextStep.calls().clear();
    advanceSoon();
  }

  /** In a turn of its own, so that answers which arrive together share a step. */
  private void advanceSoon() {
    if (!advancing && !(phase instanceof Replaying)) {
      advancing = true;
      shard.host().loop().execute(() -> shard.run(this::advance));
    }
  }

  private void advance() {
    advancing = false;
    if (closer.closed() || codeHasJustEnded()) {
      return;
    }
    noteWork();
    switch (phase) {
      case Replaying _ -> {}
      case Halted it -> {
        if (!open.any(call -> call.underWay() && !call.tentative)) {
          endHalted(it);
        }
      }
      case Returned(Answer outcome) when nextStep.calls().isEmpty() && !awaitsUpdate() -> {
        if (open.hasWork()) {
          awaitWork(outcome);
        } else {
          finish(code.withVersions(outcome));
        }
      }
      case Running _, Returned _ -> goOn();
    }
  }

  private void goOn() {
    if (nextStep.isDue()) {
      logStep();
    } else if (open.areAllHeldUp()) {
      if (!limits.isDueSoon()) {
        heldUp();
      }
    } else if (header.isFarOff(open.idleUntilMs()) && !open.hasUnloggedResult()) {
      nextStep.keepAnswers();
      if (nextStep.isDue()) {
        advanceSoon();
      } else if (log.isCurrent()) {
        header.sleepUntil(open.idleUntilMs(), outcomeAhead());
      } else {
        abandon();
      }
    }
  }

  /** Work that the code did not await holds up the task's end, and not its callers. */
  private void awaitWork(Answer outcome) {
    if (closer.hasCallers() && !log.isAwaited()) {
      nextStep.keepAnswers();
      if (!nextStep.isDue()) {
        closer.answerAhead(log.unlessOutdated(code.withVersions(outcome)));
      }
    }
    goOn();
  }

  /** What callers are told though work is still to come, given that only sleeps are open. */
  private @Nullable Answer outcomeAhead() {
    return phase instanceof Returned(Answer outcome) && !log.isAwaited()
        ? code.withVersions(outcome)
        : null;
  }

  /** True for the turn before {@link #returned} hears how. */
  private boolean codeHasJustEnded() {
    return phase instanceof Running && running != null && running.isDone();
  }

  private boolean awaitsUpdate() {
    return open.any(it -> it.updates() && !it.tentative);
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
    if (sender.awaitsDirectory(nextStep.calls())) {
      return;
    }
    // A step may run an update of the actor, which must not come in the midst of its turn.
    if (shard.batchFull() || header.isAtHand()) {
      shard.afterCommit(this::advanceSoon);
    } else if (nextStep.write() instanceof List<TaskCall> logged) {
      if (!nextStep.isDue()) {
        log.forgetEndedWork(open);
      }
      noteWork();
      sender.sendAfterStep(logged, closer.latest());
      advanceSoon();
    } else {
      abandon();
    }
  }

  /** A task that gave this one a key could not submit it anew, for that key would stay lost. */
  private void heldUp() {
    if (phase instanceof Running
        && open.areWhollyLost()
        && !log.hasKeyFromTask()
        && log.letter() == null) {
      open.all().forEach(it -> releases.heard(it, Objects.requireNonNull(it.failure)));
      finish(Objects.requireNonNull(open.all().iterator().next().failure));
    } else if (open.hasUnloggedResult() && open.worstFailure() != null) {
      // No later run could get this far, so this one keeps trying for as long as it may.
      open.all().forEach(it -> limits.tryAgain(it, sender::send));
    } else if (open.areAllAsleep() && log.isCurrent()) {
      // To wait for a sleeper is to sleep, and so it is for a task that awaits this one.
      saveProgress();
      log.renew();
      closer.sleep(Cause.WAITING);
    } else if (open.worstFailure() instanceof TaskCall failed) {
      saveProgress();
      closer.answer(failed.whyHeldUp(), failed.trouble());
    } else {
      closer.cannotGoOn(HostStats.Event.TASK_STRANDED, UnfinishedTaskAnswers.STRANDED);
    }
  }

  private void endHalted(Halted halted) {
    if (halted.ifNothingDone() instanceof Answer rejection && !open.mayHaveActed()) {
      finish(rejection);
    } else {
      saveProgress();
      closer.answer(halted.answer(), halted.reason());
    }
  }

  private void finish(Answer outcome) {
    Check.that(nextStep.calls().isEmpty(), "a task ends with calls that are not in its log");
    Check.that(!open.hasWorkUnderWay(), "a task ends with work under way");
    Send returned = isFailure(outcome) ? log.letter() : null;
    if (returned != null && !header.isAtHand() && log.isCurrent()) {
      header.await();
    } else if (log.finish(outcome, closer.isHeard())) {
      if (returned != null) {
        header.rejected(returned, phase instanceof Halted);
      }
      releases.finished();
      closer.answerAfterCommit(log.unlessOutdated(outcome));
    } else {
      abandon();
    }
  }

  private static boolean isFailure(Answer outcome) {
    return !(outcome instanceof Answer.Confirmed) && !TaskFailures.isOnlyTooLarge(outcome);
  }

  /** Leaves in the log what the next run will need. */
  private void saveProgress() {
    if (closer.closed() || phase instanceof Replaying) {
      return;
    }
    if (phase instanceof Halted || codeHasJustEnded()) {
      nextStep.writeOutcomes();
    } else {
      nextStep.writeAnswers();
    }
    exposures.runEnded(open.all());
  }

  private void count(HostStats.Event event) {
    shard.host().stats().add(event);
  }
}
