package dev.tern.api.spi;

import dev.tern.api.Tern;
import dev.tern.api.spi.weave.TaskPieces;
import dev.tern.api.spi.weave.WorkSite;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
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
   * @param written the work as the game wrote it, without wrappers
   * @param signature the type of its result, as the JVM writes it
   */
  public record KnownWork<T>(Callable<T> work, Callable<T> written, String signature)
      implements Callable<T> {
    public static <T> KnownWork<T> of(Callable<T> work) {
      return (KnownWork<T>) typed(work, Object.class.descriptorString());
    }

    /** The same, done by way of a wrapper. */
    public KnownWork<T> through(Callable<T> wrapper) {
      return new KnownWork<>(wrapper, written, signature);
    }

    @Override
    public T call() throws Exception {
      return work.call();
    }
  }

  /** A future that one run of a task has made. */
  public interface OfRun {
    boolean belongsTo(Tern context);
  }

  private TaskHooks() {}

  /**
   * Stands in for a future of the JDK's or of another run. Within a task, its handlers are seen.
   */
  public static <T> CompletableFuture<T> adopt(CompletableFuture<T> plain) {
    if (!RUNNING.isBound() || !isForeign(plain)) {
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
    return work instanceof KnownWork ? work : new KnownWork<>(work, work, signature);
  }

  /** Says where a lambda that has just been made was written. */
  public static void noteSite(Object lambda, String site) {
    WorkSite.note(lambda.getClass(), site);
  }

  /** What the class files say of a task's blocking work. */
  public static TaskPieces piecesOf(ActorMethod task) {
    Class<?> actor = task.type().getClass();
    for (Type implemented : actor.getGenericInterfaces()) {
      if (implemented instanceof ParameterizedType it
          && it.getRawType().equals(ActorType.class)
          && it.getActualTypeArguments()[0] instanceof Class<?> named) {
        actor = named;
      }
    }
    return TaskPieces.of(actor, task.name());
  }

  private static boolean isForeign(CompletableFuture<?> future) {
    return future instanceof OfRun it
        ? !it.belongsTo(RUNNING.get())
        : future.getClass().getModule() == CompletableFuture.class.getModule();
  }
}
