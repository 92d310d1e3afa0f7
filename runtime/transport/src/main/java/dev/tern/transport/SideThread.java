package dev.tern.transport;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The threads on which actors' code runs beside one event loop. They are platform threads, since a
 * run on a virtual one can be neither measured nor stopped. They are there only while in use.
 */
final class SideThread {
  private static final int IDLE_S = 60;

  /** A slow actor has one, and leaves the rest. Many more would take the cores from the loops. */
  private static final int THREADS = 4;

  /** Turns go by time, or work in short steps would get next to none beside work in long ones. */
  private static final long TURN_NANOS = 20_000_000;

  /** The queue holds one step at most of each actor. */
  private final ThreadPoolExecutor threads;

  SideThread() {
    this("tern-stint", THREADS);
  }

  SideThread(String name, int count) {
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            IDLE_S,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    threads.allowCoreThreadTimeOut(true);
  }

  /** Runs steps until one returns false, in turns with those of other work. */
  void start(BooleanSupplier step) {
    threads.execute(
        () -> {
          long beganNanos = System.nanoTime();
          while (step.getAsBoolean()) {
            if (System.nanoTime() - beganNanos >= TURN_NANOS) {
              start(step);
              return;
            }
          }
        });
  }

  /** Work that has further steps is dropped, as a crash would drop it. */
  void close() {
    threads.shutdown();
  }
}
