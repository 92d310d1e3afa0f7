package dev.tern.core.effects;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Which of a shard's actors hold dead letters, and how many. It is only in memory: each of them
 * keeps its mark in the outbox, so the shard's next owner wakes it, and it reports again.
 */
public final class DeadLetterIndex {
  private final NavigableMap<String, Integer> bySender = new TreeMap<>();
  private long total;

  public long total() {
    return total;
  }

  /** The senders whose names, each {@code Type/key}, sort after one, with their counts. */
  public Stream<Map.Entry<String, Integer>> after(String sender) {
    return bySender.tailMap(sender, false).entrySet().stream()
        .map(it -> Map.entry(it.getKey(), it.getValue()));
  }

  void set(String sender, int count) {
    Integer before = count == 0 ? bySender.remove(sender) : bySender.put(sender, count);
    total += count - (before == null ? 0 : before);
  }
}
