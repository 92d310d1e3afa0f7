package dev.tern.api;

import dev.tern.api.spi.TradePart;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The way from a task, a static method that awaits actors, to those actors. A task that is retried
 * is told the same answers in the same order, and mints the same keys, so it carries on where it
 * stopped. It may be used only on the thread that starts the task and completes its calls.
 *
 * <p>The task is told only final answers. A query that gets none, an update that is lost and work
 * that throws anything but {@link Rejected} are tried again, and their futures wait meanwhile.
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
   * completes on the task's thread, so calls may be chained to it. The work is tried until it
   * returns or throws {@link Rejected}, and that ending is logged. A crash before then has it done
   * again, so make that harmless.
   *
   * <p>The result may be a number, text, a time, an enum, or a record, array or collection of
   * these, in 8 MiB. The future is given a copy of it. With any other result, a crash leaves the
   * task stuck.
   */
  <T> CompletableFuture<T> blocking(Callable<T> work);

  /**
   * The same, tried only as the policy says, and then failing with {@link GaveUp}. The task sleeps
   * between attempts. The limit of {@link #within} is for each attempt.
   */
  <T> CompletableFuture<T> blocking(Retry policy, Callable<T> work);

  /**
   * Completes once so long has passed on the region's clock, through crashes and moves, and gives
   * the time then. A task that only waits for this leaves memory. One that ends does not wait for
   * it.
   */
  CompletableFuture<Instant> sleep(Duration time);

  /** The same, up to a time. */
  CompletableFuture<Instant> sleepUntil(Instant time);

  /**
   * The same context, through which each query, trade or piece of work has so long to succeed in.
   * After that its future fails with {@link TimedOut}. An update or a trade that may yet be applied
   * does not time out.
   */
  TaskContext within(Duration limit);

  /**
   * Applies updates of up to 16 different single-instance actors, all or none. No call sees some of
   * them without the others. The future fails with {@link Rejected} if any part is rejected. If an
   * actor is busy or out of reach for a second, the trade is tried again. But a task that has done
   * nothing else then ends, and its caller is told {@link Lost}.
   *
   * <p>The first part's actor decides, and is never locked. The others are locked until they hear
   * from it, so in a partition until that heals.
   */
  default CompletableFuture<Void> together(Letter... parts) {
    return TradePart.callAll(this, List.of(parts));
  }
}
