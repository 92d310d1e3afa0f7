package dev.tern.api;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A way into a cluster. Generated references call through it. */
public interface Tern {
  /**
   * Makes one call, retrying it by id within its deadline.
   *
   * <p>The listener runs on an event loop and must not block. It gets exactly one answer, except
   * that the {@link Answer.Tentative} answer to an update is followed by a verdict.
   */
  void call(Request request, Consumer<Answer> listener);

  /** Asks what became of the tentative update whose {@link Receipt#token} this is. */
  void inquire(String receipt, Consumer<Answer> listener);

  /**
   * Tells the listener a query's result, and again each time that it changes, never going
   * backwards. Changes that come faster than it listens are skipped. An answer that is neither
   * confirmed nor tentative is the last.
   *
   * @return the way to stop
   */
  default Runnable watch(Request query, Consumer<Answer> listener) {
    throw new UnsupportedOperationException("only a client can watch; make a plain query here");
  }

  /** The same, with at most one result in each such time. The latest is never left out. */
  default Runnable watch(Request query, Duration every, Consumer<Answer> listener) {
    throw new UnsupportedOperationException("only a client can watch; make a plain query here");
  }

  /** A new key that names this region as its birthplace, so using it needs no other region. */
  String mintKey();

  /**
   * Makes the futures that references return. A simulated cluster's run it when they are joined.
   */
  default <T> CompletableFuture<T> newFuture() {
    return new CompletableFuture<>();
  }
}
