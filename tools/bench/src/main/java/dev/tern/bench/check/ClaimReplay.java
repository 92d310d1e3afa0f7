package dev.tern.bench.check;

import dev.tern.bench.actors.Chain;

/** Replays claims. Where a claim may or may not have been applied, a slot's value is a range. */
final class ClaimReplay {
  private final int[] least = new int[Chain.SLOTS];
  private final int[] most = new int[Chain.SLOTS];

  /** Whether a claim that is applied next can have had this result. */
  boolean allows(long id, int round, boolean won) {
    return won ? round > least[Chain.slot(id)] : round <= most[Chain.slot(id)];
  }

  void apply(long id, int round) {
    least[Chain.slot(id)] = Math.max(least[Chain.slot(id)], round);
    mayApply(id, round);
  }

  void mayApply(long id, int round) {
    most[Chain.slot(id)] = Math.max(most[Chain.slot(id)], round);
  }
}
