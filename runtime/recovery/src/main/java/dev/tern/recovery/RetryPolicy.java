package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.port.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Repeats a step through setbacks, for about as long as a region may take to mend itself. */
final class RetryPolicy {
  private static final int PAUSE_MS = 250;
  private static final int GIVE_UP_S = 60;

  private RetryPolicy() {}

  /**
   * @param goal completes the sentence "Could not ..."
   */
  static <T> CompletableFuture<T> retry(
      Loop loop, String goal, Supplier<CompletableFuture<T>> step) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    attempt(loop, goal, step, loop.millis() + 1000 * GIVE_UP_S, outcome);
    return outcome;
  }

  private static <T> void attempt(
      Loop loop,
      String goal,
      Supplier<CompletableFuture<T>> step,
      long untilMs,
      CompletableFuture<T> outcome) {
    var _ =
        completedFuture(step)
            .thenCompose(Supplier::get)
            .whenComplete(
                (value, wrapped) -> {
                  Throwable failure =
                      wrapped instanceof CompletionException ? wrapped.getCause() : wrapped;
                  if (failure == null) {
                    outcome.complete(value);
                  } else if (!(failure instanceof TransientFailure)) {
                    outcome.completeExceptionally(failure);
                  } else if (loop.millis() < untilMs) {
                    loop.scheduleMs(PAUSE_MS, () -> attempt(loop, goal, step, untilMs, outcome));
                  } else {
                    outcome.completeExceptionally(
                        new RecoveryFailed(
                            "Could not %s within %d s (%s). Mend that, and repeat the command."
                                .formatted(goal, GIVE_UP_S, failure.getMessage())));
                  }
                });
  }
}
