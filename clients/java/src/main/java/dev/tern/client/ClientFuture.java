package dev.tern.client;

import dev.tern.transport.Endpoint;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A future that a client's thread completes, and so must never wait for. */
final class ClientFuture<T> extends CompletableFuture<T> {
  static final String WAITED =
      "a continuation or a listener waited for a call, on the thread that must bring its answer; chain the call with thenCompose, or leave that thread with thenApplyAsync";

  private final Endpoint completer;

  ClientFuture(Endpoint completer) {
    this.completer = completer;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ClientFuture<>(completer);
  }

  @Override
  public T join() {
    requireMayWait();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    requireMayWait();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    requireMayWait();
    return super.get(timeout, unit);
  }

  private void requireMayWait() {
    if (!isDone() && completer.inLoop()) {
      throw new IllegalStateException(WAITED);
    }
  }
}
