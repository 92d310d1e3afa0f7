package dev.tern.cli.acceptance;

import dev.tern.api.InDoubt;
import dev.tern.api.Refused;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Waiting, with a limit so long that only a cluster that is stuck reaches it. */
final class Patience {
  static final Duration LIMIT = Duration.ofSeconds(90);

  private static final long BETWEEN_TRIES_MS = 25;

  private Patience() {}

  /** Asks until the answer is good, and returns it. */
  static <T> T until(String what, Supplier<T> ask, Predicate<T> good) {
    long startNanos = System.nanoTime();
    while (true) {
      T answer = ask.get();
      if (good.test(answer)) {
        return answer;
      }
      if (System.nanoTime() - startNanos > LIMIT.toNanos()) {
        throw new AssertionError("waited in vain for " + what + "; the last answer was " + answer);
      }
      sleepMs(BETWEEN_TRIES_MS);
    }
  }

  /** Repeats a call while it is refused or in doubt, so an update needs an idempotency key. */
  static <T> T insist(Supplier<CompletableFuture<T>> call) {
    Supplier<CompletableFuture<T>> attempt =
        () -> {
          CompletableFuture<T> outcome = call.get().orTimeout(LIMIT.toSeconds(), TimeUnit.SECONDS);
          outcome.handle((_, _) -> true).join();
          return outcome;
        };
    return until("a call to be served", attempt, outcome -> !worthRetrying(outcome)).join();
  }

  private static boolean worthRetrying(CompletableFuture<?> outcome) {
    return outcome.isCompletedExceptionally()
        && (outcome.exceptionNow() instanceof Refused || outcome.exceptionNow() instanceof InDoubt);
  }

  /** Does the work for all items at once, and returns the results in their order. */
  static <T, R> List<R> together(List<T> items, Function<T, R> work) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return items.stream()
          .map(item -> CompletableFuture.supplyAsync(() -> work.apply(item), threads))
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof AssertionError broken) {
        throw broken;
      }
      throw failure;
    }
  }

  static List<String> keys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + "-" + i).toList();
  }

  static void sleepMs(long ms) {
    try {
      Thread.sleep(ms);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
