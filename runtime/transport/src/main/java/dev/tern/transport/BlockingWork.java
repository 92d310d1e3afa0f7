package dev.tern.transport;

import java.util.concurrent.Semaphore;

/** The work that one event loop has put on virtual threads, so that it may block. */
final class BlockingWork {
  private static final int AT_ONCE = 4096;

  private final Semaphore room = new Semaphore(AT_ONCE);

  /** Returns false if too much is under way. */
  boolean start(Runnable work) {
    if (!room.tryAcquire()) {
      return false;
    }
    Runnable counted =
        () -> {
          try {
            work.run();
          } finally {
            room.release();
          }
        };
    Thread.ofVirtual().name("tern-blocking").start(counted);
    return true;
  }
}
