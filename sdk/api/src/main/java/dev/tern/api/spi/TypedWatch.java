package dev.tern.api.spi;

import dev.tern.api.Tern;
import dev.tern.api.Watch;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Ties a watch's end to a future, so that nothing is thrown into the event loop. */
record TypedWatch(CompletableFuture<Void> ended) implements Watch {
  /** {@code listener} throws to end the watch. */
  static Watch start(Tern tern, Request query, Consumer<Answer> listener) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    Runnable stop =
        tern.watch(
            query,
            answer -> {
              try {
                if (!ended.isDone()) {
                  listener.accept(answer);
                }
              } catch (Throwable failure) {
                ended.completeExceptionally(failure);
              }
            });
    var _ = ended.whenComplete((_, _) -> stop.run());
    return new TypedWatch(ended);
  }

  @Override
  public void close() {
    ended.complete(null);
  }
}
