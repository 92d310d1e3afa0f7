package dev.tern.core.access;

import dev.tern.core.state.ClientOutcomes;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The client and stream numbers that each subject has brought to copies, for as long as a copy
 * keeps them. A copy has room for only so many of all subjects together, and a client picks its
 * own.
 */
final class ClientNumbers {
  private static final int MOST_OF_A_SUBJECT = 256;
  private static final long KEPT_MS = 1000 * ClientOutcomes.KEPT_S;

  /** When each number was last used. Subjects and numbers are both least recently used first. */
  private final SequencedMap<String, Long2LongLinkedOpenHashMap> usedAtMs =
      new LinkedHashMap<>(16, 0.75f, true);

  /** Notes a use of the number, or returns false if it would be one too many. */
  boolean admits(String subject, long number, long nowMs) {
    while (!usedAtMs.isEmpty() && forgetExpired(usedAtMs.firstEntry().getValue(), nowMs)) {
      usedAtMs.pollFirstEntry();
    }
    var numbers = usedAtMs.computeIfAbsent(subject, _ -> new Long2LongLinkedOpenHashMap(1));
    forgetExpired(numbers, nowMs);
    boolean fits = numbers.size() < MOST_OF_A_SUBJECT || numbers.containsKey(number);
    if (fits) {
      numbers.putAndMoveToLast(number, nowMs);
    }
    return fits;
  }

  /** Returns whether none is left. */
  private static boolean forgetExpired(Long2LongLinkedOpenHashMap numbers, long nowMs) {
    while (!numbers.isEmpty() && nowMs - numbers.get(numbers.firstLongKey()) > KEPT_MS) {
      numbers.removeFirstLong();
    }
    return numbers.isEmpty();
  }
}
