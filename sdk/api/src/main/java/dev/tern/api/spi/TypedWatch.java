package dev.tern.api.spi;

import dev.tern.api.Tern;
import dev.tern.api.Watch;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Ties a watch's end to a future, so that nothing is thrown into the event loop. */
record TypedWatch(CompletableFuture<Void> ended) implements Watch {
  /** {@code listener} throws to end the watch. */
  static Watch start(Tern tern, Request query, Duration every, Consumer<Answer> listener) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    Consumer<Answer> guarded =
        answer -> {
          try {
            if (!ended.isDone()) {
              listener.accept(answer);
            }
          } catch (Throwable failure) {
            ended.completeExceptionally(failure);
          }
        };
    Runnable stop = every.isZero() ? tern.watch(query, guarded) : tern.watch(query, every, guarded);
    var _ = ended.whenComplete((_, _) -> stop.run());
    return new TypedWatch(ended);
  }

  @Override
  public void close() {
    ended.complete(null);
  }
}
