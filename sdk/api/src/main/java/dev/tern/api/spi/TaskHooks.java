package dev.tern.api.spi;

import dev.tern.api.Tern;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** What the compiler has a game's classes call, so that a task's run knows what only it can see. */
public final class TaskHooks {
  /** The context of the task whose code is running. */
  public static final ScopedValue<Tern> RUNNING = ScopedValue.newInstance();

  /**
   * Blocking work, and what is known of the place where it was written.
   *
   * @param site the class of its lambda
   * @param signature the type of its result, as the JVM writes it
   */
  public record KnownWork<T>(Callable<T> work, Class<?> site, String signature)
      implements Callable<T> {
    public static <T> KnownWork<T> of(Callable<T> work) {
      return (KnownWork<T>) typed(work, Object.class.descriptorString());
    }

    /** The same, done by way of a wrapper. */
    public KnownWork<T> through(Callable<T> wrapper) {
      return new KnownWork<>(wrapper, site, signature);
    }

    @Override
    public T call() throws Exception {
      return work.call();
    }
  }

  private TaskHooks() {}

  /** Stands in for a future that the JDK has made. Within a task, its handlers are seen. */
  public static <T> CompletableFuture<T> adopt(CompletableFuture<T> plain) {
    if (plain.getClass().getModule() != CompletableFuture.class.getModule() || !RUNNING.isBound()) {
      return plain;
    }
    CompletableFuture<T> own = RUNNING.get().newFuture();
    var _ =
        plain.handle(
            (value, failure) ->
                failure == null ? own.complete(value) : own.completeExceptionally(failure));
    return own;
  }

  public static <T> CompletionStage<T> adopt(CompletionStage<T> stage) {
    return stage instanceof CompletableFuture<T> it ? adopt(it) : stage;
  }

  /** For those that {@code allOf} or {@code anyOf} is to join. */
  public static CompletableFuture<?>[] adopt(CompletableFuture<?>[] futures) {
    return RUNNING.isBound()
        ? Arrays.stream(futures).map(TaskHooks::adopt).toArray(CompletableFuture<?>[]::new)
        : futures;
  }

  /** Work that is passed on keeps the type that it had where it was written. */
  public static <T> Callable<T> typed(Callable<T> work, String signature) {
    return work instanceof KnownWork ? work : new KnownWork<>(work, work.getClass(), signature);
  }
}
