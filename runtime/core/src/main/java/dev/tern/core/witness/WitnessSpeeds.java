package dev.tern.core.witness;

import dev.tern.core.cluster.LocalWitness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How soon each witness answers, and which of them a group's commits go to. That one is kept until
 * another is clearly quicker, because a new one lacks the batches that are in flight.
 */
final class WitnessSpeeds {
  private static final long SLACK_NANOS = 1_000_000;
  private static final long LONGEST_NANOS = 50_000_000;

  private final Map<LocalWitness, Long> usualNanos = new HashMap<>();
  private final Map<Integer, LocalWitness> chosen = new HashMap<>();

  LocalWitness first(int group, List<LocalWitness> witnesses) {
    LocalWitness quickest = witnesses.getFirst();
    for (LocalWitness witness : witnesses) {
      quickest = usualNanos(witness) < usualNanos(quickest) ? witness : quickest;
    }
    if (chosen.get(group) instanceof LocalWitness last
        && witnesses.contains(last)
        && usualNanos(last) <= usualNanos(quickest) * 5 / 4 + SLACK_NANOS / 2) {
      return last;
    }
    chosen.put(group, quickest);
    return quickest;
  }

  /** After this long, the others are told too. */
  long patienceNanos(LocalWitness witness) {
    return 2 * usualNanos(witness) + SLACK_NANOS;
  }

  /** One long wait counts for little. */
  void answered(LocalWitness witness, long tookNanos) {
    long usual = usualNanos.getOrDefault(witness, Math.min(tookNanos, 4 * SLACK_NANOS));
    usual += (Math.min(tookNanos, 2 * usual + SLACK_NANOS) - usual) / 8;
    usualNanos.put(witness, Math.min(usual, LONGEST_NANOS));
  }

  void overdue(LocalWitness witness) {
    answered(witness, LONGEST_NANOS);
  }

  void keepOnly(List<LocalWitness> witnesses) {
    usualNanos.keySet().retainAll(witnesses);
  }

  private long usualNanos(LocalWitness witness) {
    return usualNanos.getOrDefault(witness, SLACK_NANOS);
  }
}
