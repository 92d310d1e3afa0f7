package dev.tern.core.caller;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges between attempts, by the time of their next. An entry stays until its time even if its
 * exchange has ended or has been added again, so that neither costs a search.
 */
final class RetryQueue {
  private final NavigableMap<Long, Deque<PendingRequest>> byDueMs = new TreeMap<>();

  void add(PendingRequest exchange, long dueMs) {
    exchange.dueMs = dueMs;
    byDueMs.computeIfAbsent(dueMs, _ -> new ArrayDeque<>()).add(exchange);
  }

  /** Takes out the open exchange that has been due for longest, if any is due. */
  @Nullable PendingRequest poll(long nowMs) {
    while (!byDueMs.isEmpty() && byDueMs.firstKey() <= nowMs) {
      Map.Entry<Long, Deque<PendingRequest>> first = byDueMs.firstEntry();
      PendingRequest exchange = first.getValue().removeFirst();
      if (first.getValue().isEmpty()) {
        byDueMs.pollFirstEntry();
      }
      if (!exchange.closed && exchange.dueMs == first.getKey()) {
        return exchange;
      }
    }
    return null;
  }

  void clear() {
    byDueMs.clear();
  }
}
