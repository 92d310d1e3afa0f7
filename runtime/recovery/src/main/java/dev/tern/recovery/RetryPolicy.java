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

  /** A shard that changes hosts is back sooner, and is not worth a word. */
  private static final int QUIET_MS = 1000;

  private RetryPolicy() {}

  /**
   * @param goal completes the sentence "Could not ..."
   */
  static <T> CompletableFuture<T> retry(
      RecoveryClient envoy, String goal, Supplier<CompletableFuture<T>> step) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    attempt(envoy, goal, step, envoy.loop().millis(), outcome);
    return outcome;
  }

  private static <T> void attempt(
      RecoveryClient envoy,
      String goal,
      Supplier<CompletableFuture<T>> step,
      long sinceMs,
      CompletableFuture<T> outcome) {
    Loop loop = envoy.loop();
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
                  } else if (loop.millis() - sinceMs < 1000 * GIVE_UP_S) {
                    if (loop.millis() - sinceMs >= QUIET_MS) {
                      envoy.waits.tell(
                          "Waiting up to %d s to %s".formatted(GIVE_UP_S, goal),
                          String.valueOf(failure.getMessage()));
                    }
                    loop.scheduleMs(PAUSE_MS, () -> attempt(envoy, goal, step, sinceMs, outcome));
                  } else {
                    outcome.completeExceptionally(
                        new RecoveryFailed(
                            "Could not %s within %d s (%s). Mend that, and repeat the command."
                                .formatted(goal, GIVE_UP_S, failure.getMessage())));
                  }
                });
  }
}
