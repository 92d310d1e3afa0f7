package dev.tern.core.task;

import dev.tern.api.GaveUp;
import dev.tern.api.Retry;
import dev.tern.api.TimedOut;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The sleeps of one run's code, and the retries that are made of them. Both a look at the clock and
 * the end of a sleep are reads, whose answers are logged like any other. No call holds its time, so
 * a build may change that while tasks sleep.
 */
final class TaskClock {
  private static final Duration LONGEST_SLEEP = Duration.ofDays(100 * 365);

  private final TaskCalls code;
  private final TaskLog log;
  private int retries;

  TaskClock(TaskCalls code, TaskLog log) {
    this.code = code;
    this.log = log;
  }

  /** What either read is told. */
  static Answer answerAt(long wallMs) {
    return new Answer.Confirmed(0, new Output().writeLong(wallMs).toBytes());
  }

  static long timeIn(Answer answer) {
    return new Input(Objects.requireNonNull(((Answer.Confirmed) answer).result())).readLong();
  }

  CompletableFuture<Instant> sleep(Duration time) {
    long lengthMs = checkedMs(time);
    CompletableFuture<Instant> woken = code.stages().create();
    code.sleep(TaskCall.AT_ONCE, false, nowMs -> wake(woken, nowMs + lengthMs));
    return woken;
  }

  CompletableFuture<Instant> sleepUntil(Instant time) {
    long lengthMs = checkedMs(Duration.between(code.now(), time));
    CompletableFuture<Instant> woken = code.stages().create();
    wake(woken, code.now().toEpochMilli() + lengthMs);
    return woken;
  }

  private void wake(CompletableFuture<Instant> woken, long atMs) {
    code.sleep(atMs, false, nowMs -> woken.complete(Instant.ofEpochMilli(nowMs)));
  }

  private static long checkedMs(Duration time) {
    if (time.compareTo(LONGEST_SLEEP) > 0) {
      throw new IllegalArgumentException("a task sleeps for a hundred years at most");
    }
    return time.isNegative() ? 0 : time.plusNanos(999_999).toMillis();
  }

  <T> CompletableFuture<T> retry(Retry policy, Supplier<CompletableFuture<T>> attempt) {
    Retrying<T> retrying = new Retrying<>(policy, attempt);
    retrying.attempt();
    return retrying.outcome;
  }

  /** One piece of work under its policy. */
  private final class Retrying<T> {
    final CompletableFuture<T> outcome = code.stages().create();
    private final Retry policy;
    private final Supplier<CompletableFuture<T>> attempt;
    private final RandomGenerator chance = log.stream("pauses " + retries++);
    private int attempts;
    private long firstFailedMs;
    private long pauseMs;

    Retrying(Retry policy, Supplier<CompletableFuture<T>> attempt) {
      this.policy = policy;
      this.attempt = attempt;
      this.pauseMs = cappedMs(policy.firstPause());
    }

    void attempt() {
      attempts++;
      var _ = attempt.get().whenComplete(this::ended);
    }

    private void ended(T value, @Nullable Throwable failure) {
      if (failure == null) {
        outcome.complete(value);
      } else if (!(failure instanceof GaveUp || failure instanceof TimedOut)) {
        outcome.completeExceptionally(failure);
      } else if (attempts >= policy.mostAttempts()) {
        giveUp(failure);
      } else {
        code.sleep(TaskCall.AT_ONCE, true, nowMs -> pause(nowMs, failure));
      }
    }

    private void pause(long nowMs, Throwable failure) {
      firstFailedMs = attempts == 1 ? nowMs : firstFailedMs;
      long leftMs = firstFailedMs + cappedMs(policy.limit()) - nowMs;
      if (leftMs <= 0) {
        giveUp(failure);
        return;
      }
      long drawnMs = pauseMs - chance.nextLong(pauseMs / 2 + 1);
      pauseMs = Math.min(2 * pauseMs, cappedMs(policy.longestPause()));
      code.sleep(nowMs + Math.min(drawnMs, leftMs), true, _ -> attempt());
    }

    private void giveUp(Throwable last) {
      outcome.completeExceptionally(
          new GaveUp("attempt %d was the last: %s".formatted(attempts, last.getMessage())));
    }

    private static long cappedMs(Duration time) {
      return time.compareTo(LONGEST_SLEEP) > 0 ? LONGEST_SLEEP.toMillis() : checkedMs(time);
    }
  }
}
