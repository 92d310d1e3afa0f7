package dev.tern.core.sequencer;

import dev.tern.core.shard.Budget;
import dev.tern.core.shard.BudgetShare;

/**
 * One sequencer's part of its host's room for batches, each from its arrival until it is saved. A
 * batch that finds no room is dropped. It is in its region's journal, and comes again.
 */
final class InboxRoom {
  private static final int BATCH_OVERHEAD_BYTES = 100;

  private static final int MODEST_BYTES = 512 << 10;

  private final Budget budget;
  private final BudgetShare held;

  InboxRoom(Budget budget) {
    this.budget = budget;
    this.held = new BudgetShare(budget);
  }

  /**
   * A queue grows only into the first half, and the rest is for short ones that move. So sequencers
   * that are stuck leave the others room to go on.
   */
  boolean admits(Follower from, Batch batch) {
    boolean modest =
        from.received == from.position
            || (held.takenBytes() < MODEST_BYTES && from.awaitsBuildAt == Long.MAX_VALUE);
    if (modest ? budget.exceeded() : budget.halfUsed()) {
      return false;
    }
    held.take(weightBytes(batch));
    return true;
  }

  void saved(Batch batch) {
    held.take(-weightBytes(batch));
  }

  /** Gives all back, because the sequencer will save nothing more. */
  void vacate() {
    held.end();
  }

  private static long weightBytes(Batch batch) {
    return (long) BATCH_OVERHEAD_BYTES + batch.bytes().length;
  }
}
