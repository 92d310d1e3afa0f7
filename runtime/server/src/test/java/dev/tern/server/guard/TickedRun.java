package dev.tern.server.guard;

import dev.tern.api.Context;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A run that waits, on a thread whose watchdog has only the ticks that a test gives it. Each comes
 * when the last has had its effect, so busy cores change no count.
 */
final class TickedRun {
  static final String KEY = "ticked";
  private static final long TICK_MS = 5;
  private static final long GIVE_UP_MS = 5000;

  private final CompletableFuture<Watchdog> watchdog = new CompletableFuture<>();
  private final Thread thread;
  private volatile @Nullable Throwable thrown;
  private long nowMs;

  private TickedRun(long limitMs, Runnable code) {
    thread = Thread.ofPlatform().daemon().unstarted(() -> run(limitMs, code));
  }

  static TickedRun start(long limitMs, Runnable code) {
    TickedRun run = new TickedRun(limitMs, code);
    run.thread.start();
    return run;
  }

  /** Returns the time of all the ticks so far, in milliseconds. */
  long tickUntil(BooleanSupplier done) {
    for (settle(); !done.getAsBoolean() && nowMs < GIVE_UP_MS; settle()) {
      nowMs += TICK_MS;
      watchdog.join().tick(nowMs * 1_000_000);
    }
    return nowMs;
  }

  void tick() {
    long untilMs = nowMs + TICK_MS;
    tickUntil(() -> nowMs >= untilMs);
  }

  void join() throws InterruptedException {
    thread.join();
  }

  boolean isOver() {
    return !thread.isAlive();
  }

  @Nullable Throwable thrown() {
    return thrown;
  }

  private void run(long limitMs, Runnable code) {
    ActorCode kind = new ActorCode("a test", WrappedMemoryErrorTest.typeThat(_ -> null), limitMs);
    Context context = WrappedMemoryErrorTest.fake(Context.class, _ -> KEY);
    ActorThread self = ActorThread.enter(kind, 7, context);
    self.exit();
    watchdog.complete(Watchdog.takeOver(self));
    try {
      ActorThread.enter(kind, 7, context);
      try {
        code.run();
      } finally {
        self.exit();
      }
    } catch (RuntimeException | Error e) {
      thrown = e;
    }
  }

  /** Waits until no force is under way, and the thread is over or has gone back to waiting. */
  private void settle() {
    var _ = watchdog.join();
    do {
      LockSupport.parkNanos(500_000);
    } while (thread.isAlive() && (watchdog.join().isForcing() || isAwake()));
  }

  private boolean isAwake() {
    boolean interrupted = thread.isInterrupted();
    Thread.State state = thread.getState();
    return state == Thread.State.RUNNABLE || (interrupted && state != Thread.State.BLOCKED);
  }
}
