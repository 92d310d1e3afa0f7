package dev.tern.core.task;

import dev.tern.api.Retry;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A task's context, with the time that each call made through it has to succeed in. */
record LimitedContext(TaskCalls code, long limitMs) implements TaskContext {
  @Override
  public TaskContext within(Duration limit) {
    if (!limit.isPositive()) {
      throw new IllegalArgumentException("within needs a time above 0, and was given " + limit);
    }
    return new LimitedContext(code, Math.clamp(TimeUnit.MILLISECONDS.convert(limit), 1, limitMs));
  }

  @Override
  public void call(Request request, Consumer<Answer> listener) {
    code.call(request, limitMs, listener);
  }

  @Override
  public void inquire(String receipt, Consumer<Answer> listener) {
    code.inquire(receipt, limitMs, listener);
  }

  @Override
  public <T> CompletableFuture<T> blocking(Callable<T> work) {
    return code.blocking(work, code.markOf(work), limitMs, false);
  }

  @Override
  public <T> CompletableFuture<T> blocking(Retry policy, Callable<T> work) {
    WorkMark mark = code.markOf(work);
    return code.clock().retry(policy, () -> code.blocking(work, mark, limitMs, true));
  }

  @Override
  public CompletableFuture<Instant> sleep(Duration time) {
    return code.clock().sleep(time);
  }

  @Override
  public CompletableFuture<Instant> sleepUntil(Instant time) {
    return code.clock().sleepUntil(time);
  }

  @Override
  public <T> CompletableFuture<T> newFuture() {
    return code.stages().create();
  }

  @Override
  public String key() {
    return code.key();
  }

  @Override
  public Instant now() {
    return code.now();
  }

  @Override
  public RandomGenerator random() {
    return code.random();
  }

  @Override
  public String mintKey() {
    return code.mintKey();
  }

  @Override
  public <S> S service(Class<S> type) {
    return code.service(type);
  }
}
