package dev.tern.store.postgres;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/** One call of the store. It is answered on its loop, once: by the database, or by the clock. */
final class PostgresRequest<Q, A> {
  private static final int TIMEOUT_MS = 1500;

  /** A repeat sends all its bytes again, so one that is given no time for them never succeeds. */
  private static final int LEAST_BYTES_A_MS = 1 << 10;

  final Q question;
  private final Loop loop;
  private final Consumer<Result<A>> done;
  private Loop.Timer timeout;
  private boolean putOff;

  /** When the database last showed that it is working towards this request, if it has. */
  private volatile long progressMs = Long.MIN_VALUE;

  private volatile boolean answered;

  /** Call it on the loop. */
  PostgresRequest(Loop loop, Q question, Consumer<Result<A>> done) {
    this(loop, question, 0, done);
  }

  PostgresRequest(Loop loop, Q question, int questionBytes, Consumer<Result<A>> done) {
    this.loop = loop;
    this.question = question;
    this.done = done;
    this.timeout = loop.scheduleMs(TIMEOUT_MS + questionBytes / LEAST_BYTES_A_MS, this::timeOut);
  }

  /** Leaves the request to a later round. Only its line's thread may call this, or the next two. */
  void putOff() {
    putOff = true;
  }

  boolean takePutOff() {
    boolean was = putOff;
    putOff = false;
    return was;
  }

  /** Gives the request its full time again, because those ahead of it are being answered. */
  void movedUp() {
    progressMs = loop.millis();
  }

  /** Waits until the loop has taken the answers given so far, so that they cannot pile up. */
  void awaitLoop() throws InterruptedException {
    CountDownLatch reached = new CountDownLatch(1);
    loop.execute(reached::countDown);
    reached.await();
  }

  private void timeOut() {
    long leftMs = progressMs == Long.MIN_VALUE ? 0 : progressMs + TIMEOUT_MS - loop.millis();
    if (leftMs > 0) {
      timeout = loop.scheduleMs(leftMs, this::timeOut);
    } else {
      deliver(new Result.Failed<>("PostgreSQL did not answer in time"));
    }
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

  /** Says that no repeat of the request can succeed. */
  void failForGood(String reason) {
    loop.execute(() -> deliver(new Result.Failed<>(reason, true)));
  }

  private void deliver(Result<A> result) {
    if (!answered) {
      answered = true;
      timeout.cancel();
      done.accept(result);
    }
  }
}
