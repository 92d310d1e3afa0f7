package dev.tern.core.port;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The number of the latest cut that a process has heard of. All that it sends to a node bears the
 * number, and it raises its own before it acts on what a node has sent. So a process whose number
 * is below a cut's has seen nothing that followed that cut. Any thread may use it.
 */
public final class CutNumber {
  private final AtomicLong number = new AtomicLong();

  public long get() {
    return number.get();
  }

  public void raiseTo(long heard) {
    if (heard > number.get()) {
      number.accumulateAndGet(heard, Math::max);
    }
  }
}
