package dev.tern.testkit.junit;

import dev.tern.api.Tern;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** A client whose futures, when they are waited for, run the simulation instead of blocking. */
record SimulatedClient(SimulatedTern tern, SimClient client) implements Tern {
  SimRegion region() {
    return client.region();
  }

  @Override
  public void call(Request request, Consumer<Answer> listener) {
    client.caller().call(request, listener);
  }

  @Override
  public void inquire(String receipt, Consumer<Answer> listener) {
    client.caller().inquire(receipt, listener);
  }

  @Override
  public Runnable watch(Request query, Consumer<Answer> listener) {
    return client.caller().watch(query, listener);
  }

  @Override
  public Runnable watch(Request query, Duration every, Consumer<Answer> listener) {
    return client.caller().watch(query, every, listener);
  }

  @Override
  public String mintKey() {
    return client.caller().mintKey();
  }

  @Override
  public <T> CompletableFuture<T> newFuture() {
    return new Driving<>();
  }

  private final class Driving<T> extends CompletableFuture<T> {
    @Override
    public T join() {
      tern.runUntilDone(this);
      try {
        return super.join();
      } catch (CompletionException e) {
        throw tern.explain(e);
      }
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
      tern.runUntilDone(this);
      try {
        return super.get();
      } catch (ExecutionException e) {
        throw tern.explain(e);
      }
    }

    @Override
    public T get(long timeout, TimeUnit unit)
        throws InterruptedException, ExecutionException, TimeoutException {
      tern.run(this::isDone, Duration.ofNanos(unit.toNanos(timeout)));
      return super.get(0, unit);
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new Driving<>();
    }
  }
}
