package dev.tern.cli.acceptance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * What callers saw of one append-only log, and whether that is linearizable.
 *
 * <p>No search is needed. Entries are unique, so the log's last state fixes the order of all
 * appends, and the length that a read saw fixes its place among them. It remains to check that
 * every answer fits that order, and that the order never puts a call before one that ended before
 * it began.
 */
final class LogHistory {
  private static final long NEVER = Long.MAX_VALUE;

  private sealed interface Call {}

  private record Append(String entry, int length, long start, long end) implements Call {}

  private record Doubtful(String entry, long start) implements Call {}

  private record Read(List<String> entries, long start, long end) implements Call {}

  /** The nth append has rank 2n, and a read of n entries has rank 2n + 1. */
  private record Placed(String what, int rank, long start, long end) {}

  private final List<Call> calls = new ArrayList<>();

  synchronized void confirmed(String entry, int length, long start, long end) {
    calls.add(new Append(entry, length, start, end));
  }

  /**
   * An append that may take effect at any time from its start, or never. Refused ones are not
   * noted.
   */
  synchronized void inDoubt(String entry, long start) {
    calls.add(new Doubtful(entry, start));
  }

  synchronized void read(List<String> entries, long start, long end) {
    calls.add(new Read(entries, start, end));
  }

  /** Checks the history against what was read after all of it. */
  synchronized List<String> violations(List<String> last) {
    var violations = new ArrayList<String>();
    Map<String, Integer> unexplained = new HashMap<>();
    for (int i = 0; i < last.size(); i++) {
      if (unexplained.put(last.get(i), i + 1) != null) {
        violations.add("repeated: " + last.get(i));
      }
    }
    var placed = new ArrayList<Placed>();
    for (Call call : calls) {
      switch (call) {
        case Append(String entry, int length, long start, long end) -> {
          Integer position = unexplained.remove(entry);
          if (position == null) {
            violations.add("lost: " + entry);
          } else if (position != length) {
            violations.add(
                "moved: %s was confirmed at %d, and ended at %d"
                    .formatted(entry, length, position));
          } else {
            placed.add(new Placed("the append of " + entry, 2 * position, start, end));
          }
        }
        case Doubtful(String entry, long start) -> {
          Integer position = unexplained.remove(entry);
          if (position != null) {
            placed.add(new Placed("the append of " + entry, 2 * position, start, NEVER));
          }
        }
        case Read(List<String> entries, long start, long end) -> {
          if (entries.size() <= last.size() && entries.equals(last.subList(0, entries.size()))) {
            placed.add(
                new Placed("a read of " + entries.size(), 2 * entries.size() + 1, start, end));
          } else {
            violations.add(
                "forked: a read of %d ending in %s".formatted(entries.size(), entries.getLast()));
          }
        }
      }
    }
    unexplained
        .keySet()
        .forEach(entry -> violations.add("applied, though refused or never sent: " + entry));
    violations.addAll(againstTheClock(placed));
    return violations;
  }

  private static List<String> againstTheClock(List<Placed> calls) {
    var violations = new ArrayList<String>();
    var open = new PriorityQueue<>(Comparator.comparingLong(Placed::end));
    var latestEnded = new Placed("the beginning", 0, 0, 0);
    for (Placed call : calls.stream().sorted(Comparator.comparingLong(Placed::start)).toList()) {
      while (!open.isEmpty() && open.element().end < call.start) {
        Placed ended = open.remove();
        latestEnded = ended.rank > latestEnded.rank ? ended : latestEnded;
      }
      if (call.rank < latestEnded.rank) {
        violations.add("stale: %s began after %s had ended".formatted(call.what, latestEnded.what));
      }
      open.add(call);
    }
    return violations;
  }
}
