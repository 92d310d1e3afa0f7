package dev.tern.core.ownership;

import dev.tern.core.call.CallMessage;
import dev.tern.core.port.Loop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls and messages that wait for an actor to be found, created or brought, for as long as a
 * caller would.
 */
final class LocatorQueue {
  private static final int MAX_WAITERS = 100_000;
  private static final int LOOK_AGAIN_MS = 100;

  private record Waiter(long untilMs, Runnable again) {}

  private final Loop loop;
  private @Nullable List<Waiter> waiters;
  private long sinceMs;

  /** The waiter now being run again. If it has to wait on, it keeps its deadline. */
  private @Nullable Waiter woken;

  LocatorQueue(Loop loop) {
    this.loop = loop;
  }

  boolean isEmpty() {
    return waiters == null;
  }

  boolean due(long nowMs) {
    return waiters != null && nowMs - sinceMs >= LOOK_AGAIN_MS;
  }

  void add(Runnable again) {
    if (waiters == null) {
      waiters = new ArrayList<>(2);
      sinceMs = loop.millis();
    }
    if (waiters.size() < MAX_WAITERS) {
      waiters.add(
          new Waiter(
              woken != null ? woken.untilMs() : loop.millis() + CallMessage.REPLY_WITHIN_MS,
              again));
    }
  }

  /** Runs each waiter again, in order. */
  void wake() {
    if (waiters == null) {
      return;
    }
    List<Waiter> all = waiters;
    waiters = null;
    for (Waiter waiter : all) {
      if (waiter.untilMs() > loop.millis()) {
        woken = waiter;
        waiter.again().run();
        woken = null;
      }
    }
  }
}
