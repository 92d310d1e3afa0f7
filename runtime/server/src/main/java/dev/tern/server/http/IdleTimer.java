package dev.tern.server.http;

import dev.tern.core.port.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection that has been idle for one to two periods. Use sets only a flag, so a busy
 * connection costs one timer a period.
 */
final class IdleTimer {
  private final Loop loop;
  private final long periodMs;
  private final Runnable close;
  private Loop.@Nullable Timer next;
  private boolean used;

  IdleTimer(Loop loop, long periodMs, Runnable close) {
    this.loop = loop;
    this.periodMs = periodMs;
    this.close = close;
  }

  void start() {
    used = false;
    next = loop.scheduleMs(periodMs, this::check);
  }

  void noteUse() {
    used = true;
  }

  void cancel() {
    if (next != null) {
      next.cancel();
    }
  }

  private void check() {
    if (used) {
      start();
    } else {
      close.run();
    }
  }
}
