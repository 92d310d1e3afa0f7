package dev.tern.api.spi;

import dev.tern.api.Tern;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** What the compiler has a game's classes call, so that a task's run knows what only it can see. */
public final class TaskHooks {
  /** The context of the task whose code is running. */
  public static final ScopedValue<Tern> RUNNING = ScopedValue.newInstance();

  /** Blocking work, with the type of its result as a signature of the JVM. */
  public record TypedWork<T>(Callable<T> work, String signature) implements Callable<T> {
    @Override
    public T call() throws Exception {
      return work.call();
    }
  }

  private TaskHooks() {}

  /** Stands in for a future that the JDK has just made. Within a task, its handlers are seen. */
  public static <T> CompletableFuture<T> adopt(CompletableFuture<T> plain) {
    if (!RUNNING.isBound()) {
      return plain;
    }
    CompletableFuture<T> own = RUNNING.get().newFuture();
    var _ =
        plain.handle(
            (value, failure) ->
                failure == null ? own.complete(value) : own.completeExceptionally(failure));
    return own;
  }

  /** Work that is passed on keeps the type that it had where it was written. */
  public static <T> Callable<T> typed(Callable<T> work, String signature) {
    return work instanceof TypedWork ? work : new TypedWork<>(work, signature);
  }
}
