package dev.tern.core.task;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The futures that one run's code was given, and those that it chained to them, which show what it
 * did with a failure. What it chains to a future of the JDK's making, as from {@code allOf}, is not
 * seen. Code may chain on any thread.
 */
final class TaskFutures {
  private static final int LEAST_SWEEP = 16;

  /** A handler was given {@code failure}, and {@code outcome} is what it makes of it. */
  record Handling(Throwable failure, Future<?> outcome) {}

  private final List<Future<?>> pending = new ArrayList<>();
  private final IdentityHashMap<Throwable, Integer> firstSeenInRound = new IdentityHashMap<>(2);
  private int sweepAt = LEAST_SWEEP;
  private int round;
  private @Nullable List<Handling> handlings;

  synchronized <T> CompletableFuture<T> create() {
    if (pending.size() >= sweepAt) {
      sweep();
    }
    CompletableFuture<T> future = new Chained<>();
    pending.add(future);
    return future;
  }

  /** Starts to note handlers, and returns the number of this round of them. */
  synchronized int beginRound() {
    sweep();
    handlings = new ArrayList<>();
    return ++round;
  }

  /** The handlers that have been given a failure since the round began. */
  synchronized List<Handling> endRound() {
    List<Handling> noted = handlings;
    handlings = null;
    return noted == null ? List.of() : noted;
  }

  /** Whether a future had failed with this very exception before a round began. */
  synchronized boolean predates(Throwable thrown, int laterRound) {
    return firstSeenInRound.getOrDefault(thrown, laterRound) < laterRound;
  }

  private void sweep() {
    for (Future<?> future : pending) {
      if (future.state() == Future.State.FAILED) {
        firstSeenInRound.putIfAbsent(future.exceptionNow(), round);
      }
    }
    pending.removeIf(Future::isDone);
    sweepAt = Math.max(LEAST_SWEEP, 2 * pending.size());
  }

  private synchronized void handled(@Nullable Throwable failure, @Nullable Future<?> outcome) {
    if (handlings != null && failure != null && outcome != null) {
      handlings.add(new Handling(failure, outcome));
    }
  }

  private final class Handler {
    private @Nullable Future<?> outcome;

    <U> CompletableFuture<U> leadsTo(CompletableFuture<U> next) {
      outcome = next;
      return next;
    }

    @Nullable Throwable given(@Nullable Throwable failure) {
      handled(failure, outcome);
      return failure;
    }
  }

  private final class Chained<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return create();
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> code) {
      Handler handler = new Handler();
      return handler.leadsTo(super.handle((value, e) -> code.apply(value, handler.given(e))));
    }

    @Override
    public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> code) {
      Handler handler = new Handler();
      return handler.leadsTo(super.exceptionally(e -> code.apply(handler.given(e))));
    }

    @Override
    public CompletableFuture<T> exceptionallyCompose(
        Function<Throwable, ? extends CompletionStage<T>> code) {
      Handler handler = new Handler();
      return handler.leadsTo(super.exceptionallyCompose(e -> code.apply(handler.given(e))));
    }
  }
}
