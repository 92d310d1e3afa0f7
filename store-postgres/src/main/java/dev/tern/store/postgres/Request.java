package dev.tern.store.postgres;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import java.util.function.Consumer;

/** One call of the store. It is answered on its loop, once: by the database, or by the clock. */
final class Request<Q, A> {
  private static final int TIMEOUT_MS = 1500;

  final Q question;
  private final Loop loop;
  private final Consumer<Result<A>> done;
  private final Loop.Timer timeout;
  private volatile boolean answered;

  /** Call it on the loop. */
  Request(Loop loop, Q question, Consumer<Result<A>> done) {
    this.loop = loop;
    this.question = question;
    this.done = done;
    this.timeout =
        loop.scheduleMs(
            TIMEOUT_MS, () -> deliver(new Result.Failed<>("PostgreSQL did not answer in time")));
  }

  boolean answered() {
    return answered;
  }

  void succeed(A answer) {
    loop.execute(() -> deliver(new Result.Ok<>(answer)));
  }

  /** Does nothing if the request has succeeded already. */
  void fail(String reason) {
    loop.execute(() -> deliver(new Result.Failed<>(reason)));
  }

  private void deliver(Result<A> result) {
    if (!answered) {
      answered = true;
      timeout.cancel();
      done.accept(result);
    }
  }
}
