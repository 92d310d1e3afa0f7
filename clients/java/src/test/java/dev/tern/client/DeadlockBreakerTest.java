package dev.tern.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.InDoubt;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class DeadlockBreakerTest {
  @Test
  void aWaitForAllOfFailsTheCallsOfItsOwnTurnAndNoOthers() {
    try (ExecutorService loop = Executors.newSingleThreadExecutor()) {
      DeadlockBreaker breaker = new DeadlockBreaker(loop, Duration.ofMillis(10));
      var earlier = new CompletableFuture<Long>();
      CompletableFuture.runAsync(() -> breaker.add(earlier), loop).join();

      BooleanSupplier anyFailed = breaker.failuresFromNow();
      assertThat(anyFailed.getAsBoolean()).isFalse();

      Runnable waits =
          () -> {
            var first = new CompletableFuture<Long>();
            var second = new CompletableFuture<Long>();
            breaker.add(first);
            breaker.add(second);
            CompletableFuture.allOf(first, second.thenApply(it -> it + 1)).join();
          };

      assertThatThrownBy(CompletableFuture.runAsync(waits, loop)::join)
          .hasCauseInstanceOf(InDoubt.class)
          .hasMessageContaining("thenCompose");
      assertThat(earlier).isNotDone();
      assertThat(anyFailed.getAsBoolean()).isTrue();
    }
  }

  @Test
  void aWaitThroughAPoolsFutureFailsThePoolsCall() {
    try (ExecutorService loop = Executors.newSingleThreadExecutor();
        ExecutorService pool = Executors.newSingleThreadExecutor()) {
      DeadlockBreaker breaker = new DeadlockBreaker(loop, Duration.ofMillis(10));
      var call = new CompletableFuture<Long>();
      Callable<Long> callsAndWaits =
          () -> {
            breaker.add(call);
            return call.join();
          };

      Future<Long> wait = loop.submit(() -> pool.submit(callsAndWaits).get());

      try {
        assertThat(wait)
            .failsWithin(Duration.ofSeconds(10))
            .withThrowableThat()
            .withRootCauseInstanceOf(InDoubt.class);
      } finally {
        call.complete(0L);
      }
    }
  }

  @Test
  void aLoopOfSleepsIsAWaitToo() {
    try (ExecutorService loop = Executors.newSingleThreadExecutor()) {
      DeadlockBreaker breaker = new DeadlockBreaker(loop, Duration.ofMillis(10));
      var call = new CompletableFuture<Long>();
      Callable<Long> polls =
          () -> {
            breaker.add(call);
            while (!call.isDone()) {
              Thread.sleep(50);
            }
            return call.join();
          };

      try {
        assertThat(loop.submit(polls))
            .failsWithin(Duration.ofSeconds(10))
            .withThrowableThat()
            .withRootCauseInstanceOf(InDoubt.class);
      } finally {
        call.complete(0L);
      }
    }
  }

  @Test
  void briefSleepsInManyContinuationsDoNotAddUp() {
    try (ExecutorService loop = Executors.newSingleThreadExecutor()) {
      DeadlockBreaker breaker = new DeadlockBreaker(loop, Duration.ofMillis(10));
      var calls = Stream.generate(CompletableFuture<Long>::new).limit(700).toList();
      for (CompletableFuture<Long> call : calls) {
        breaker.add(call);
        var _ = call.thenRun(() -> LockSupport.parkNanos(5_000_000));
      }

      CompletableFuture.runAsync(() -> calls.forEach(it -> it.complete(1L)), loop).join();

      assertThat(calls).noneMatch(CompletableFuture::isCompletedExceptionally);
    }
  }

  @Test
  void aWaitForCallsThatAnotherThreadMadeFailsThose() {
    try (ExecutorService loop = Executors.newSingleThreadExecutor()) {
      DeadlockBreaker breaker = new DeadlockBreaker(loop, Duration.ofMillis(10));
      var elsewhere = new CompletableFuture<Long>();
      breaker.add(elsewhere);

      var wait = CompletableFuture.runAsync(CompletableFuture.allOf(elsewhere)::join, loop);

      try {
        assertThat(wait)
            .failsWithin(Duration.ofSeconds(10))
            .withThrowableThat()
            .withCauseInstanceOf(InDoubt.class);
      } finally {
        elsewhere.complete(0L);
      }
    }
  }
}
