package dev.tern.transport;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The thread on which actors' code runs beside one event loop. It is a platform thread, since a run
 * on a virtual one can be neither measured nor stopped. It is there only while it is in use.
 */
final class SideThread {
  private static final int IDLE_S = 60;

  /** The queue holds one step at most of each actor. */
  private final ThreadPoolExecutor thread =
      new ThreadPoolExecutor(
          1,
          1,
          IDLE_S,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("tern-stint").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  SideThread() {
    thread.allowCoreThreadTimeOut(true);
  }

  /** Runs steps until one returns false, in turns with those of other work. */
  void start(BooleanSupplier step) {
    thread.execute(
        () -> {
          if (step.getAsBoolean()) {
            start(step);
          }
        });
  }

  /** Work that has further steps is dropped, as a crash would drop it. */
  void close() {
    thread.shutdown();
  }
}
