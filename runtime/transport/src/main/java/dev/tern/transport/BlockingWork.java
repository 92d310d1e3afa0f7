package dev.tern.transport;

import java.util.HashMap;
import java.util.Map;

/**
 * The work that one event loop has put on virtual threads, so that it may block. A kind of work may
 * hold only as many places as are still free. So one whose service hangs takes half, a second a
 * quarter, and the rest always have some.
 */
final class BlockingWork {
  private static final int AT_ONCE = 4096;

  private final Map<Object, Integer> underWay = new HashMap<>();
  private int free = AT_ONCE;

  /** Returns false if too much is under way. */
  boolean start(Object kind, Runnable work) {
    if (!take(kind)) {
      return false;
    }
    Runnable counted =
        () -> {
          try {
            work.run();
          } finally {
            release(kind);
          }
        };
    Thread.ofVirtual().name("tern-blocking").start(counted);
    return true;
  }

  private synchronized boolean take(Object kind) {
    if (underWay.getOrDefault(kind, 0) >= free) {
      return false;
    }
    underWay.merge(kind, 1, Integer::sum);
    free--;
    return true;
  }

  private synchronized void release(Object kind) {
    underWay.computeIfPresent(kind, (_, count) -> count == 1 ? null : count - 1);
    free++;
  }
}
