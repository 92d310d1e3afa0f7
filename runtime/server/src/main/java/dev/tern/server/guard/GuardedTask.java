package dev.tern.server.guard;

import dev.tern.api.Retry;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.TaskHooks.KnownWork;
import dev.tern.core.ActorId;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes each step of a task a run of its own. If a later step than the first is stopped, the task's
 * future fails with the stop, whatever the code made of it, and the code is told nothing more.
 */
final class GuardedTask {
  /** By then the run of the task has ended, and nobody waits for the work. */
  private static final long BLOCKING_LIMIT_MS = 3 * 60_000;

  private static final long BLOCKING_GRACE_MS = 30_000;

  private final ActorCode code;
  private final int methodId;
  private final TaskContext context;
  private final CompletableFuture<byte[]> outcome = new CompletableFuture<>();
  private final Thread loop = Thread.currentThread();

  /** That of the task's actor, once it has started. */
  private ClassLoader loader = ClassLoader.getSystemClassLoader();

  private boolean stopped;

  GuardedTask(ActorCode code, int methodId, TaskContext context) {
    this.code = code;
    this.methodId = methodId;
    this.context = context;
  }

  CompletableFuture<byte[]> start(ActorType<?> type, Input arguments) {
    loader = type.getClass().getClassLoader();
    CompletableFuture<byte[]> running;
    ActorThread thread = ActorThread.enter(code, methodId, context);
    try {
      running = type.start(methodId, arguments, context());
      // A future keeps what its callbacks throw, so the run that fails it has to be told.
      if (running.state() == Future.State.FAILED) {
        RunChecks.caught(running.exceptionNow());
      }
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      thread.threw(e);
      throw e;
    } finally {
      stopped = true;
      thread.exit();
      stopped = false;
    }
    var _ =
        running.whenComplete(
            (value, failure) -> {
              RunChecks.caught(failure);
              if (currentStop() == null) {
                settle(outcome, value, failure);
              }
            });
    return outcome;
  }

  /** The context that the code is started with. */
  TaskContext context() {
    return new Guarded(context);
  }

  private <T> void step(Consumer<T> listener, T heard) {
    if (stopped) {
      return;
    }
    try {
      ActorThread thread = ActorThread.enter(code, methodId, context);
      try {
        listener.accept(heard);
      } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
        thread.threw(e);
        throw e;
      } finally {
        thread.exit();
      }
    } catch (RunStopped e) {
      stopped = true;
      outcome.completeExceptionally(e);
    }
  }

  /** A handler that has caught the stop must not act on it: another host may not be stopped. */
  private void checkUse() {
    checkThread();
    if (currentStop() instanceof RunStopped stop) {
      throw stop;
    }
  }

  /** What the context keeps belongs to the loop, and a retry must see it used in the same order. */
  private void checkThread() {
    if (!Thread.currentThread().equals(loop)) {
      throw new IllegalStateException(
          "a task used its context on another thread; wait for other threads within"
              + " context.blocking, and chain calls to the future that it returns");
    }
  }

  private static @Nullable RunStopped currentStop() {
    return ActorThread.current() instanceof ActorThread thread ? thread.stop() : null;
  }

  private static <T> void settle(CompletableFuture<T> future, T value, @Nullable Throwable e) {
    if (e == null) {
      future.complete(value);
    } else {
      future.completeExceptionally(e);
    }
  }

  /** What the code is given for one of the task's contexts. */
  private final class Guarded implements TaskContext {
    private final TaskContext context;

    Guarded(TaskContext context) {
      this.context = context;
    }

    @Override
    public void call(Request request, Consumer<Answer> listener) {
      checkUse();
      context.call(request, answer -> step(listener, answer));
    }

    @Override
    public void inquire(String receipt, Consumer<Answer> listener) {
      checkUse();
      context.inquire(receipt, answer -> step(listener, answer));
    }

    @Override
    public <T> CompletableFuture<T> blocking(Callable<T> work) {
      checkUse();
      return inSteps(context.blocking(guarded(work)));
    }

    @Override
    public <T> CompletableFuture<T> blocking(Retry policy, Callable<T> work) {
      checkUse();
      return inSteps(context.blocking(policy, guarded(work)));
    }

    @Override
    public CompletableFuture<Instant> sleep(Duration time) {
      checkUse();
      return inSteps(context.sleep(time));
    }

    @Override
    public CompletableFuture<Instant> sleepUntil(Instant time) {
      checkUse();
      return inSteps(context.sleepUntil(time));
    }

    /** What is chained to the future runs as a step. */
    private <T> CompletableFuture<T> inSteps(CompletableFuture<T> future) {
      CompletableFuture<T> told = newFuture();
      var _ = future.whenComplete((value, e) -> step(it -> settle(it, value, e), told));
      return told;
    }

    private <T> Callable<T> guarded(Callable<T> work) {
      RunningMethod task =
          code.type() instanceof ActorType<?> type
              ? new RunningMethod(ActorId.of(type.id(), key()), methodId)
              : null;
      Callable<T> guarded =
          () -> BlockingRun.call(work, task, loader, BLOCKING_LIMIT_MS, BLOCKING_GRACE_MS);
      return KnownWork.of(work).through(guarded);
    }

    @Override
    public TaskContext within(Duration limit) {
      return new Guarded(context.within(limit));
    }

    @Override
    public <T> CompletableFuture<T> newFuture() {
      return context.newFuture();
    }

    @Override
    public String key() {
      return context.key();
    }

    @Override
    public Instant now() {
      return context.now();
    }

    @Override
    public RandomGenerator random() {
      checkThread();
      return context.random();
    }

    @Override
    public String mintKey() {
      checkThread();
      return context.mintKey();
    }

    @Override
    public <S> S service(Class<S> type) {
      return context.service(type);
    }
  }
}
