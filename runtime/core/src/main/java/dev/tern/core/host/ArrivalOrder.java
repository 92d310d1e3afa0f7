package dev.tern.core.host;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import java.util.HashMap;
import java.util.Map;

/**
 * Guesses how long the calls that come after a takeover have waited. Each caller sends what it has
 * held, oldest first and all at once. So every caller's first call is about as old as any other's.
 */
final class ArrivalOrder {
  private static final int FORGET_AFTER_MS = 2000;

  private final Loop loop;
  private final Map<Peer, Integer> calls = new HashMap<>();

  ArrivalOrder(Loop loop) {
    this.loop = loop;
  }

  /** The place of a caller's next call, counted from 1. */
  int next(Peer from) {
    if (calls.isEmpty()) {
      loop.scheduleMs(FORGET_AFTER_MS, calls::clear);
    }
    return calls.merge(from, 1, Integer::sum);
  }
}
