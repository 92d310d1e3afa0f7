package dev.tern.api;

import dev.tern.api.spi.TradePart;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The way from a task, a static method that awaits actors, to those actors. A task that is retried
 * is told the same answers in the same order, and mints the same keys, so it carries on where it
 * stopped. It may be used only on the thread that starts the task and completes its calls.
 */
public interface TaskContext extends Tern {
  /** The key of the actor that the task was called on. */
  String key();

  /** When the task was first started. A retry sees the same time. */
  Instant now();

  /** Random numbers from a seed that the host draws, and that a retry takes over. */
  RandomGenerator random();

  /** One of the application's {@link Services}. */
  <S> S service(Class<S> type);

  /**
   * Runs work that blocks, such as a query or a web request, on a thread of its own. The future
   * completes on the task's thread, so calls may be chained to it. A task that is retried may do
   * the work again, so make that harmless. Once an update rests on its result, a retry is given
   * that result if it is null, a Boolean, an Integer, a Long, a String or a byte array, and is
   * stored in 8 MiB. If the work throws, the future fails in every run with a copy of that
   * exception, which has its class, message, fields and causes but no stack trace. One that holds
   * more than plain values is replaced by a {@link WorkFailed}.
   */
  <T> CompletableFuture<T> blocking(Callable<T> work);

  /**
   * Applies updates of up to 16 different single-instance actors, all or none. No call sees some of
   * them without the others. The future fails with {@link Rejected} if any part is rejected, and
   * with {@link Lost} if an actor was busy or out of reach for a second.
   *
   * <p>The first part's actor decides, and is never locked. The others are locked until they hear
   * from it, so in a partition until that heals.
   */
  default CompletableFuture<Void> together(Letter... parts) {
    return TradePart.callAll(this, List.of(parts));
  }
}
