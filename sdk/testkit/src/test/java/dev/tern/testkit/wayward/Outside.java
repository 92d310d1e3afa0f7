package dev.tern.testkit.wayward;

import java.util.concurrent.atomic.AtomicLong;

/** Nondeterminism where the compiler does not look for it. */
public final class Outside {
  private static final AtomicLong LAST = new AtomicLong();

  private Outside() {}

  public static long next() {
    return LAST.incrementAndGet();
  }
}
