package dev.tern.server.http;

import java.util.concurrent.Semaphore;

/**
 * The bytes that all of a node's HTTP connections may hold. There are two pools, so that clients
 * that read large responses slowly cannot keep small calls out.
 */
record HttpMemoryBudget(Semaphore requests, Semaphore largeResponses) {
  static final int POOL_BYTES = 64 << 20;

  HttpMemoryBudget() {
    this(new Semaphore(POOL_BYTES), new Semaphore(POOL_BYTES));
  }
}
