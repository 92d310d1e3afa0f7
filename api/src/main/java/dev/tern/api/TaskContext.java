package dev.tern.api;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * The way from a task, a static method that awaits actors, to those actors. Ids of the calls made
 * through it derive from the task's own, so a task that is retried applies each of them once. It
 * may be used only on the thread that starts the task and completes its calls.
 */
public interface TaskContext extends Tern {
  /** The key of the actor that the task was called on. */
  String key();

  /** One of the application's {@link Services}. */
  <S> S service(Class<S> type);

  /**
   * Runs work that blocks, such as a query or a web request, on a thread of its own. The future
   * completes on the task's thread, so calls may be chained to it. A task that is retried may do
   * the work again, so make that harmless.
   */
  <T> CompletableFuture<T> blocking(Callable<T> work);
}
