package dev.tern.core.sequencer;

import dev.tern.core.activation.Activation;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.budget.HostBudgets;
import dev.tern.core.shard.Shard;

/**
 * One sequencer's part in its host's budgets. What ordering adds counts until it is committed, and
 * others wait for that. The sequencer itself counts for as long as it cannot rest.
 */
final class SequencerMemory {
  /** A run beside the loop cannot be weighed until it is back, and thousands could be waiting. */
  private static final int PRESUMED_BYTES = 256 << 10;

  /** The objects that were allocated, the buffer that they are encoded in, and the checkpoint. */
  private static final int TIMES_GROWTH_IS_HELD = 3;

  /** What later updates of a save allocate is mostly garbage, and would keep others waiting. */
  private static final int MEASURED_UPDATES = 16;

  /** So little is left to {@link #weigh}, which spares an everyday update some work. */
  private static final int UNCOUNTED_BYTES = 8 << 10;

  /** No larger than the objects of any sequencer, so that turning it away would free little. */
  private static final int SMALL_STATE_BYTES = 4 << 10;

  private static final int IN_USE_MS = 1000;

  private final Shard shard;
  private final Activation activation;
  private final HostBudgets budgets;
  private final BudgetShare ordering;
  private final BudgetShare awake;

  /** The part of {@link #ordering} that no save has taken along. */
  private long unsavedBytes;

  private int updatesToMeasure;
  private boolean presuming;

  SequencerMemory(Shard shard, Activation activation) {
    this.shard = shard;
    this.activation = activation;
    this.budgets = shard.host().budgets();
    this.ordering = new BudgetShare(budgets.ordering());
    this.awake = new BudgetShare(budgets.sequencers());
  }

  /**
   * Returns false if it should order nothing new until a commit has freed some memory. Only what
   * follows this is charged, so that a sequencer which never has to ask cannot keep others waiting.
   */
  boolean beginOrdering() {
    ByteBudget all = budgets.ordering();
    if (all.halfUsed() || (all.usedBytes() > 0 && budgets.sequencers().exceeded())) {
      return false;
    }
    updatesToMeasure = MEASURED_UPDATES;
    return true;
  }

  /** Whether there is no room for a sequencer that is about to rest to take up new work. */
  boolean turnsAway(int stateBytes) {
    return stateBytes > SMALL_STATE_BYTES
        && awake.takenBytes() == 0
        && budgets.sequencers().exceeded();
  }

  /**
   * Whether one that only waits should leave memory. To wake it costs a whole push to each copy.
   */
  boolean isWantedBack(long idleMs) {
    return budgets.sequencers().exceeded()
        || (budgets.sequencers().halfUsed() && idleMs > IN_USE_MS);
  }

  /** Notes a batch that has run. */
  void ordered(int updates, long allocatedBytes) {
    if (updatesToMeasure > 0 && allocatedBytes > UNCOUNTED_BYTES) {
      // It may all be garbage, so one alone is never charged enough to make the others wait.
      long bytes =
          Math.min(
              TIMES_GROWTH_IS_HELD * allocatedBytes,
              budgets.ordering().mostBytes() / 4 - unsavedBytes);
      unsavedBytes += bytes;
      ordering.take(bytes);
    }
    updatesToMeasure = Math.max(0, updatesToMeasure - updates);
  }

  /** Counts a state that is being decoded, until the next commit. */
  void decoding(int stateBytes) {
    if (stateBytes > UNCOUNTED_BYTES) {
      ordering.take((long) TIMES_GROWTH_IS_HELD * stateBytes);
      releaseAfterCommit((long) TIMES_GROWTH_IS_HELD * stateBytes);
    }
  }

  /** Says whether the state is with another thread that has yet to be heard from. */
  void unheardOf(boolean lent) {
    if (presuming != lent) {
      presuming = lent;
      ordering.take(lent ? PRESUMED_BYTES : -PRESUMED_BYTES);
    }
  }

  /** Says that what was ordered is in the open batch, or has been taken back. */
  void saved() {
    if (unsavedBytes > 0) {
      releaseAfterCommit(unsavedBytes);
      unsavedBytes = 0;
    }
  }

  /**
   * Counts a sequencer that cannot rest. If it has no running state, it has pushes on their way.
   */
  void weigh() {
    awake.take(activation.awakeBytes(0) - awake.takenBytes());
  }

  void release() {
    awake.take(-awake.takenBytes());
  }

  /** Gives all back, because the sequencer will save nothing more. */
  void end() {
    ordering.end();
    awake.end();
  }

  private void releaseAfterCommit(long bytes) {
    shard.afterCommit(() -> ordering.take(-bytes));
  }
}
