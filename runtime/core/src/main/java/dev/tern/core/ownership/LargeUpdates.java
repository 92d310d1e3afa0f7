package dev.tern.core.ownership;

import dev.tern.api.spi.Answer;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;

/**
 * Counts a large single-instance actor while an update keeps it decoded, which is until the store
 * answers. However little the update writes, a slow store would let any number of them wake.
 */
final class LargeUpdates {
  /** As it is stored, and as it runs. */
  private static final int HEAP_BYTES_A_STATE_BYTE = 2;

  private final OwnershipRecord home;
  private final Shard shard;
  private long heldBytes;
  private int awaitedCommits;

  LargeUpdates(OwnershipRecord home, Shard shard) {
    this.home = home;
    this.shard = shard;
  }

  /** If not, the call has been refused. */
  boolean admits(CallAttempt attempt) {
    if (shard.storeTrouble() != null) {
      return true;
    }
    ByteBudget budget = shard.host().budgets().updating();
    if (heldBytes == 0) {
      if (budget.exceeded()) {
        attempt.refuse(
            Answer.Cause.OVERLOADED, "too many large actors await the store at once; slow down");
        return false;
      }
      heldBytes = (long) HEAP_BYTES_A_STATE_BYTE * home.state().length;
      budget.take(heldBytes);
    }
    awaitedCommits++;
    shard.afterCommit(this::committed);
    return true;
  }

  void end() {
    shard.host().budgets().updating().take(-heldBytes);
    heldBytes = 0;
  }

  private void committed() {
    if (--awaitedCommits == 0) {
      end();
    }
  }
}
