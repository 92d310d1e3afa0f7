package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.Check;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.task.RunEnding.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends one run, once: tells its shard how, answers the attempts that wait, and lets its log go. */
final class RunCloser {
  private static final Logger LOG = LoggerFactory.getLogger(RunCloser.class);

  private final HostStats stats;
  private final TaskLog log;
  private final StepWriter nextStep;
  private final ToLongFunction<Cause> dueInMs;
  private final Consumer<RunEnding> onEnd;
  private final List<CallAttempt> attempts = new ArrayList<>(1);
  private @Nullable CallAttempt latest;
  private boolean closed;
  private boolean hasAnsweredAhead;

  /** {@code dueInMs} is as in the {@link RunEnding}. */
  RunCloser(
      HostStats stats,
      TaskLog log,
      StepWriter nextStep,
      ToLongFunction<Cause> dueInMs,
      Consumer<RunEnding> onEnd) {
    this.stats = stats;
    this.log = log;
    this.nextStep = nextStep;
    this.dueInMs = dueInMs;
    this.onEnd = onEnd;
  }

  boolean closed() {
    return closed;
  }

  void add(CallAttempt attempt) {
    attempt.expose();
    attempts.removeIf(CallAttempt::answered);
    attempts.add(attempt);
    latest = attempt;
  }

  CallAttempt latest() {
    return Objects.requireNonNull(latest);
  }

  /** Unless an earlier run has made calls, nothing has happened, and this leaves no doubt. */
  void refuse(Answer refusal) {
    if (log.earlier().isEmpty()) {
      attempts.forEach(CallAttempt::shelter);
    }
    answer(refusal);
  }

  void cannotGoOn(HostStats.Event event, Answer.InDoubt why) {
    stats.add(event);
    LOG.warn("{} of '{}': {}", latest().method(), latest().call().actor().key(), why.reason());
    answer(why);
  }

  /** For an answer that rests on what the log holds. */
  void answerAfterCommit(Answer answer) {
    close(it -> it.answerAfterCommit(answer), causeOf(answer), reasonOf(answer));
  }

  /** For a task that waits only for its own sleeps, or for tasks that sleep. */
  void sleep(Cause cause) {
    long wakesInMs = dueInMs.applyAsLong(cause);
    close(it -> it.answer(AsleepAnswer.to(it.call(), wakesInMs)), cause, "");
  }

  /** Whether a caller still waits for the outcome, or has had it. */
  boolean isHeard() {
    return hasAnsweredAhead
        || (!log.hasNoCaller() && attempts.stream().anyMatch(it -> !it.answered()));
  }

  boolean hasCallers() {
    return !attempts.isEmpty();
  }

  /** Tells those who wait an outcome that follows from the log, while the run goes on. */
  void answerAhead(Answer outcome) {
    hasAnsweredAhead |= isHeard();
    attempts.forEach(it -> it.answerAfterCommit(outcome));
    attempts.clear();
  }

  void answer(Answer answer) {
    answer(answer, reasonOf(answer));
  }

  /** {@code reason} is what the task is listed with, should it be stuck. */
  void answer(Answer answer, String reason) {
    answer(answer, causeOf(answer), reason);
  }

  void answer(Answer answer, Cause cause, String reason) {
    close(it -> it.answer(answer), cause, reason);
  }

  private void close(Consumer<CallAttempt> tell, Cause cause, String reason) {
    if (!closed) {
      closed = true;
      boolean progressed = nextStep.hasProgressed() || cause == Cause.IDLE;
      long inMs = dueInMs.applyAsLong(cause);
      Check.that(cause != Cause.IDLE || inMs != RunEnding.NEVER, "a task would sleep for ever");
      onEnd.accept(new RunEnding(cause, reason, progressed, inMs));
      attempts.forEach(tell);
      log.release();
    }
  }

  private static Cause causeOf(Answer answer) {
    return UnfinishedTaskAnswers.willPass(answer) ? Cause.WAITING : Cause.FAULT;
  }

  private static String reasonOf(Answer answer) {
    return answer instanceof Answer.InDoubt it ? it.reason() : "";
  }
}
