package dev.tern.core.task;

import dev.tern.api.Lost;
import dev.tern.api.Rejected;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Target;
import dev.tern.core.task.TaskCall.Kind;
import dev.tern.core.task.TaskFutures.Handling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The failures of queries and blocking work, and the losses of updates, that one run's code has
 * been told, and what it did with each. They may pass, so one that the code does not catch must not
 * decide the task.
 */
final class ToldFailures {
  private static final int MOST_CAUSES = 32;

  /** One of them. */
  static final class ToldFailure {
    final int call;
    final Kind kind;
    final boolean hasOwnKey;
    private final Throwable thrown;
    private final int round;
    private boolean ledToCalls;

    /** False also if its handler is one that {@link TaskFutures} cannot see. */
    private boolean seenCaught;

    private boolean logged;

    private ToldFailure(TaskCall call, Throwable thrown, int round) {
      this.call = call.number;
      this.kind = call.kind;
      this.hasOwnKey = call.hasOwnKey;
      this.thrown = thrown;
      this.round = round;
    }

    boolean isLogged() {
      return logged;
    }

    boolean wasSeenCaught() {
      return seenCaught;
    }

    boolean ledToCalls() {
      return ledToCalls;
    }

    boolean isBehind(Throwable outer) {
      return causesOf(outer).anyMatch(this::is);
    }

    /** A reference makes an exception of its own from an answer. */
    @SuppressWarnings("ReferenceEquality")
    private boolean is(Throwable other) {
      return other == thrown
          || (kind != Kind.BLOCKING
              && other.getClass() == thrown.getClass()
              && other.toString().equals(thrown.toString()));
    }
  }

  private final TaskLog log;
  private final TaskCalls code;
  private final List<ToldFailure> all = new ArrayList<>(0);
  private final TaskDeeds deeds = new TaskDeeds();
  private final long runBeganMs;
  private int loggedCount;

  /** How many of the calls do more than observe. */
  private int reactions;

  /** How many of those came from no {@code whenComplete}. */
  private int stages;

  ToldFailures(TaskLog log, TaskCalls code, long runBeganMs) {
    this.log = log;
    this.code = code;
    this.runBeganMs = runBeganMs;
  }

  /** Takes note of an update or of blocking work, while the code that asks is on the stack. */
  void asked(TaskCall call) {
    deeds.asked();
    CallOrigin origin = CallOrigin.ofCurrentCall();
    call.onlyObserves =
        switch (origin) {
          case STAGE -> false;
          case OBSERVER -> !deeds.mayBeUndoneBy(call);
          case FINALLY -> true;
        };
    reactions += call.onlyObserves ? 0 : 1;
    stages += origin == CallOrigin.STAGE ? 1 : 0;
  }

  /** Whether calls that the code made as it failed must leave, which makes that failure final. */
  boolean mustSend(List<TaskCall> calls) {
    return calls.stream().anyMatch(it -> !it.onlyObserves)
        && !log.findings().mayHoldCalls(runBeganMs);
  }

  /**
   * Whether the task has done nothing but lose updates, so that its caller may submit it anew. A
   * task that gave it a key could not, for that key would stay lost.
   */
  boolean isWhollyLost(Throwable ending) {
    return ending instanceof Lost && deeds.areAllLost() && !log.hasKeyFromTask();
  }

  /** Tells the code any answer, and takes note if it is such a failure. */
  void tell(TaskCall call, Answer answer) {
    deeds.heard(call, answer);
    if (!(passingFailure(call, answer) instanceof Throwable thrown)) {
      call.listener.accept(answer);
      return;
    }
    int callsBefore = code.count();
    int reactionsBefore = reactions;
    int stagesBefore = stages;
    ToldFailure told = new ToldFailure(call, thrown, code.futures().beginRound());
    all.add(told);
    try {
      call.listener.accept(answer);
    } finally {
      told.ledToCalls = code.count() > callsBefore;
      FailureFindings findings = log.findings();
      List<Handling> handlings = code.futures().endRound();
      boolean hadUnseenHandler = handlings.isEmpty() && stages > stagesBefore;
      if (hadUnseenHandler
          || handlings.stream().anyMatch(ToldFailures::catches)
          || (reactions > reactionsBefore && !findings.mayHoldCalls(runBeganMs))) {
        findings.sawCaught(call.number);
      }
      told.seenCaught = findings.wasSeenCaught(call.number);
    }
  }

  private static @Nullable Throwable passingFailure(TaskCall call, Answer answer) {
    if (call.work != null) {
      return call.work.passingFailure();
    }
    return call.lostBy(answer) || (call.kind == Kind.READ && call.undecidedBy(answer))
        ? Target.failureOf(answer)
        : null;
  }

  private static boolean catches(Handling handling) {
    Future<?> outcome = handling.outcome();
    Throwable root = causesOf(handling.failure()).toList().getLast();
    return outcome.state() != Future.State.FAILED
        || causesOf(outcome.exceptionNow()).noneMatch(root::equals);
  }

  /** To wrap a failure is to throw it on, unless the wrapper is a rejection. */
  private static Stream<Throwable> causesOf(Throwable outer) {
    return Stream.iterate(
            outer, Objects::nonNull, it -> it instanceof Rejected ? null : it.getCause())
        .limit(MOST_CAUSES);
  }

  ToldFailure last() {
    return all.getLast();
  }

  boolean areLogged() {
    return loggedCount == all.size();
  }

  /** Says that the log holds all so far. */
  void logged() {
    unlogged().forEach(it -> it.logged = true);
    loggedCount = all.size();
  }

  /** The calls whose failures the next step would hold, though they may not have been caught. */
  List<Integer> perhapsUncaught(boolean ledToCalls) {
    return unlogged().stream()
        .filter(it -> !it.seenCaught && it.ledToCalls == ledToCalls)
        .map(it -> it.call)
        .toList();
  }

  /**
   * Those that went uncaught if the task's future has failed with this, the latest first. A future
   * that joins two branches shows the failure of only one, so an older exception may hide them. One
   * that led to calls which are in the log is never among them.
   */
  List<ToldFailure> uncaughtBehind(Throwable ending, boolean hiddenToo) {
    return all.reversed().stream()
        .filter(it -> !it.logged || !it.ledToCalls)
        .filter(
            it ->
                (!it.logged
                        && !isOlder(ending, it)
                        && causesOf(ending).noneMatch(Rejected.class::isInstance))
                    || it.isBehind(ending)
                    || (hiddenToo && !it.seenCaught && isOlder(ending, it)))
        .toList();
  }

  private boolean isOlder(Throwable ending, ToldFailure failure) {
    return causesOf(ending).anyMatch(it -> code.futures().predates(it, failure.round));
  }

  private List<ToldFailure> unlogged() {
    return all.subList(loggedCount, all.size());
  }
}
