package dev.tern.client;

import dev.tern.api.InDoubt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Frees a client's thread that makes calls and then waits for them through a future of the JDK's,
 * such as that of {@code allOf}. A {@link ClientFuture} cannot see such a wait, so another thread
 * looks for it. The calls go out once the thread is free, and therefore fail as in doubt.
 */
final class DeadlockBreaker {
  private final Executor loop;
  private final Duration patience;
  private final List<CompletableFuture<?>> madeThisTurn = new ArrayList<>();
  private long turn;
  private boolean watching;

  DeadlockBreaker(Executor loop, Duration patience) {
    this.loop = loop;
    this.patience = patience;
  }

  /** Must be called on the client's thread. */
  synchronized void add(CompletableFuture<?> call) {
    if (madeThisTurn.isEmpty()) {
      loop.execute(this::endTurn);
    }
    madeThisTurn.add(call);
    if (!watching) {
      watching = true;
      Thread client = Thread.currentThread();
      Thread.ofVirtual().name("tern-deadlock-breaker").start(() -> watch(client));
    }
  }

  private synchronized void endTurn() {
    madeThisTurn.clear();
    turn++;
  }

  private void watch(Thread client) {
    for (long seen = turnToWatch(); seen >= 0; seen = turnToWatch()) {
      LockSupport.parkNanos(patience.toNanos());
      for (CompletableFuture<?> call : takeIfStuck(client, seen)) {
        // What is chained to a call may wait too, and must not keep the others from failing.
        Thread.startVirtualThread(
            () -> call.completeExceptionally(new InDoubt(ClientFuture.WAITED)));
      }
    }
  }

  /** Negative if the watch is over. */
  private synchronized long turnToWatch() {
    watching = !madeThisTurn.isEmpty();
    return watching ? turn : -1;
  }

  private synchronized List<CompletableFuture<?>> takeIfStuck(Thread client, long seen) {
    Object blocker = LockSupport.getBlocker(client);
    if (turn != seen
        || blocker == null
        || blocker.getClass().getNestHost() != CompletableFuture.class) {
      return List.of();
    }
    List<CompletableFuture<?>> stuck = List.copyOf(madeThisTurn);
    madeThisTurn.clear();
    return stuck;
  }
}
