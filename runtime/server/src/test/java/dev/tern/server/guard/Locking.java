package dev.tern.server.guard;

import java.util.concurrent.CountDownLatch;
import java.util.function.BiConsumer;

/** Ways to run code within a monitor. Public, since tests load it again with checks woven in. */
public enum Locking implements BiConsumer<CountDownLatch, Runnable> {
  BLOCK,
  METHOD,
  STATIC_METHOD,

  /** Waits within the monitor of {@link #BLOCK}, until that is next entered. */
  AWAIT_BLOCK;

  private static final Object MONITOR = new Object();
  private static long entries;

  /** The latch is counted down within the monitor. */
  @Override
  public void accept(CountDownLatch entered, Runnable code) {
    Runnable inside =
        () -> {
          entered.countDown();
          code.run();
        };
    switch (this) {
      case BLOCK -> inBlock(inside);
      case METHOD -> inMethod(inside, 1);
      case STATIC_METHOD -> inStaticMethod(inside);
      case AWAIT_BLOCK -> awaitBlock(inside);
    }
  }

  private static void inBlock(Runnable code) {
    synchronized (MONITOR) {
      entries++;
      MONITOR.notifyAll();
      code.run();
    }
  }

  private synchronized long inMethod(Runnable code, long depth) {
    if (depth > 0) {
      return inMethod(code, depth - 1);
    }
    code.run();
    return depth;
  }

  private static synchronized void inStaticMethod(Runnable code) {
    code.run();
  }

  private static void awaitBlock(Runnable code) {
    synchronized (MONITOR) {
      code.run();
      long before = entries;
      try {
        while (entries == before) {
          MONITOR.wait();
        }
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
