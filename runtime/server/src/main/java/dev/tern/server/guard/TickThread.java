package dev.tern.server.guard;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * The one thread of a process that wakes every few milliseconds. Waking costs far more than
 * looking, so all who watch the process share it.
 */
public final class TickThread {
  static final long SHORT_NANOS = 5_000_000;
  private static final long LONG_NANOS = 10_000_000;

  private static final List<Listener> LISTENERS = new CopyOnWriteArrayList<>();

  static {
    Thread.ofPlatform().name("tern-watchdog").daemon().start(TickThread::run);
  }

  /** It must neither block nor throw, or runaway code would go unstopped. */
  public interface Listener {
    /**
     * Is told how long the thread meant to sleep, and did. Returns whether the next sleep must be
     * short.
     */
    boolean tick(long plannedNanos, long sleptNanos);
  }

  private TickThread() {}

  public static void add(Listener listener) {
    LISTENERS.add(listener);
  }

  public static void remove(Listener listener) {
    LISTENERS.remove(listener);
  }

  private static void run() {
    boolean soon = false;
    while (true) {
      soon = tickAfter(soon ? SHORT_NANOS : LONG_NANOS);
    }
  }

  /** A method of its own, so that it is compiled long before the endless loop would be. */
  private static boolean tickAfter(long plannedNanos) {
    long beganNanos = System.nanoTime();
    LockSupport.parkNanos(plannedNanos);
    long sleptNanos = System.nanoTime() - beganNanos;
    boolean soon = false;
    for (Listener each : LISTENERS) {
      soon |= each.tick(plannedNanos, sleptNanos);
    }
    return soon;
  }
}
