package dev.tern.server.http;

import java.util.concurrent.Semaphore;

/**
 * The bytes that all of a node's HTTP connections may hold. There are three pools, so that neither
 * large calls nor clients that read large responses slowly can keep small calls out.
 */
record HttpMemoryBudget(Semaphore requests, Semaphore largeBodies, Semaphore largeResponses) {
  static final int POOL_BYTES = 64 << 20;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final int LEAST_POOL_BYTES = 8 << 20;

  /** A body is held again as its arguments, and as the message that takes those to a host. */
  HttpMemoryBudget() {
    this(pool(HEAP_BYTES / 16), pool(HEAP_BYTES / 32), pool(POOL_BYTES));
  }

  private static Semaphore pool(long bytes) {
    return new Semaphore(Math.clamp(bytes, LEAST_POOL_BYTES, POOL_BYTES));
  }
}
