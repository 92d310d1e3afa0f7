package dev.tern.client;

import dev.tern.api.InDoubt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Frees a client's thread that waits for calls through something else, such as {@code allOf}, a
 * pool's future or a latch. A {@link ClientFuture} cannot see such a wait, so another thread looks
 * for it. It fails the calls of the turn that waits, and if that does not end the wait, all that
 * are open. They go on once the thread is free, and therefore fail as in doubt.
 */
final class DeadlockBreaker {
  /** A call's usual deadline, so that a shorter wait for something else fails no other's call. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  private final Executor loop;
  private final Duration patience;
  private final Set<CompletableFuture<?>> open = ConcurrentHashMap.newKeySet();
  private final List<CompletableFuture<?>> madeThisTurn = new ArrayList<>();
  private final AtomicBoolean watching = new AtomicBoolean();
  private final AtomicBoolean probing = new AtomicBoolean();
  private final AtomicLong endedByClient = new AtomicLong();
  private final AtomicLong failedCalls = new AtomicLong();
  private volatile @Nullable Thread client;
  private long turn;

  DeadlockBreaker(Executor loop, Duration patience) {
    this.loop = loop;
    this.patience = patience;
    loop.execute(() -> client = Thread.currentThread());
  }

  @SuppressWarnings("UndefinedEquals") // A future is known by its identity.
  private boolean ended(CompletableFuture<?> call) {
    if (Thread.currentThread().equals(client)) {
      endedByClient.incrementAndGet();
    }
    return open.remove(call);
  }

  @SuppressWarnings("UndefinedEquals")
  void add(CompletableFuture<?> call) {
    open.add(call);
    var _ = call.handle((_, _) -> ended(call));
    if (Thread.currentThread().equals(client)) {
      addToTurn(call);
    }
    if (!watching.get() && watching.compareAndSet(false, true)) {
      Thread.ofVirtual().name("tern-deadlock-breaker").start(this::watch);
    }
  }

  /** Tells, whenever it is asked, whether any call has been failed from now on. */
  BooleanSupplier failuresFromNow() {
    long before = failedCalls.get();
    return () -> failedCalls.get() != before;
  }

  private synchronized void addToTurn(CompletableFuture<?> call) {
    if (madeThisTurn.isEmpty()) {
      loop.execute(this::endTurn);
    }
    madeThisTurn.add(call);
  }

  private synchronized void endTurn() {
    madeThisTurn.clear();
    turn++;
  }

  private void watch() {
    Duration waited = Duration.ZERO;
    do {
      long seenTurn = turnToWatch();
      long seenEnded = endedByClient.get();
      boolean waits = clientWaits();
      if (waits && !probing.getAndSet(true)) {
        waited = Duration.ZERO;
        loop.execute(() -> probing.set(false));
      }
      LockSupport.parkNanos(patience.toNanos());
      // An idle thread may wait too, but has then run the probe.
      boolean stuck = waits && clientWaits() && probing.get() && endedByClient.get() == seenEnded;
      waited = stuck ? waited.plus(patience) : Duration.ZERO;
      if (waited.compareTo(LONGEST_WAIT) >= 0) {
        List.copyOf(open).forEach(this::fail);
      } else if (stuck) {
        takeCallsOf(seenTurn).forEach(this::fail);
      }
    } while (keepsWatching());
  }

  private boolean keepsWatching() {
    if (!open.isEmpty()) {
      return true;
    }
    watching.set(false);
    return !open.isEmpty() && watching.compareAndSet(false, true);
  }

  /** What is chained to a call may wait too, and must not keep the others from failing. */
  private void fail(CompletableFuture<?> call) {
    failedCalls.incrementAndGet();
    Thread.startVirtualThread(() -> call.completeExceptionally(new InDoubt(ClientFuture.WAITED)));
  }

  private boolean clientWaits() {
    return client instanceof Thread it && it.getState() != Thread.State.RUNNABLE;
  }

  /** Negative if this turn has made no call. */
  private synchronized long turnToWatch() {
    return madeThisTurn.isEmpty() ? -1 : turn;
  }

  private synchronized List<CompletableFuture<?>> takeCallsOf(long seenTurn) {
    if (turn != seenTurn) {
      return List.of();
    }
    List<CompletableFuture<?>> stuck = List.copyOf(madeThisTurn);
    madeThisTurn.clear();
    return stuck;
  }
}
