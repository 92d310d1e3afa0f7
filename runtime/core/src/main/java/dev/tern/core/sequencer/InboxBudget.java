package dev.tern.core.sequencer;

import dev.tern.core.shard.BudgetShare;
import dev.tern.core.shard.ByteBudget;
import dev.tern.core.shard.Shard;

/**
 * One sequencer's part of its host's room for batches, each from its arrival until it is saved. A
 * batch that finds no room is dropped. It is in its region's journal, and comes again.
 */
final class InboxBudget {
  private static final int BATCH_OVERHEAD_BYTES = 100;

  private static final int MODEST_BYTES = 512 << 10;

  /** Enough for the everyday updates that come between two saves. */
  private static final int ASSURED_BYTES = 64 << 10;

  /** Only a large update fills a batch beyond this. */
  private static final int LARGE_BATCH_BYTES = 128 << 10;

  private final Shard shard;
  private final ByteBudget budget;
  private final BudgetShare held;

  InboxBudget(Shard shard) {
    this.shard = shard;
    this.budget = shard.site().inboxes();
    this.held = new BudgetShare(budget);
  }

  /**
   * A queue grows only into the first half, and the rest is for short ones that move. Those that
   * wait for a build, a ban or a receiver may still fill both, and for good. So while the store
   * takes what is ordered, each sequencer is assured of a little more. A large batch counts as that
   * only up to twice the budget.
   */
  boolean admits(CopyProgress from, UpdateBatch batch) {
    if (budget.halfUsed() && !hasRoomBeyondHalf(from, batch)) {
      return false;
    }
    held.take(weightBytes(batch));
    return true;
  }

  private boolean hasRoomBeyondHalf(CopyProgress from, UpdateBatch batch) {
    if (!budget.exceeded()) {
      return isShort(from, MODEST_BYTES);
    }
    return isShort(from, ASSURED_BYTES)
        && (weightBytes(batch) <= LARGE_BATCH_BYTES || budget.excessBytes() < budget.limitBytes())
        && !shard.site().unconfirmed().halfUsed()
        && shard.storeTrouble() == null;
  }

  private boolean isShort(CopyProgress from, int bytes) {
    return from.received == from.position
        || (held.takenBytes() < bytes && from.awaitsBuildAt == Long.MAX_VALUE);
  }

  void split(UpdateBatch whole, UpdateBatch head, UpdateBatch rest) {
    held.take(weightBytes(head) + weightBytes(rest) - weightBytes(whole));
  }

  void saved(UpdateBatch batch) {
    held.take(-weightBytes(batch));
  }

  /** Gives all back, because the sequencer will save nothing more. */
  void vacate() {
    held.end();
  }

  private static long weightBytes(UpdateBatch batch) {
    return (long) BATCH_OVERHEAD_BYTES + batch.bytes().length;
  }
}
