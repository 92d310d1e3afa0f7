package dev.tern.core.shard;

import dev.tern.core.Check;
import dev.tern.core.store.Commit;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes a large state ahead of its save, a piece with each commit. All the commits of a group pass
 * through one log, so a megabyte in one of them would hold up every player's.
 *
 * <p>The pieces lie under a key that nothing reads, and count for nothing until the save joins them
 * to their header. Those of an epoch that ended first are deleted by the next.
 */
public final class StagedValue {
  private static final int MOST_PIECES = 16;

  private final Shard shard;
  private boolean inUse;

  /**
   * Set only while a save may refer to it: all of it is in earlier batches, and nothing else is.
   */
  private byte @Nullable [] complete;

  StagedValue(Shard shard) {
    this.shard = shard;
  }

  /** Whether a state of this size should be written ahead, and can be now. */
  public boolean suits(int bytes) {
    return bytes > 2L * shard.host().thresholds().stagedPieceBytes()
        && !inUse
        && !shard.pipeline().slow()
        && shard.host().store().takesStagedValues();
  }

  /**
   * Stages a state that {@link #suits}, and then runs {@code save}. If that saves this very array
   * whole, the array is not written again. It may as well save another, or nothing.
   */
  public void write(byte[] state, Runnable save) {
    Check.that(!inUse, "a shard staged two states at once");
    inUse = true;
    shard.flags().raise(ShardFlags.Flag.STAGING);
    writePiece(state, 0, save);
  }

  /** Whether a {@link Commit.Operation#PUT_STAGED} in the open batch would end in this state. */
  public boolean holds(byte[] state) {
    return state == complete;
  }

  private void writePiece(byte[] state, int from, Runnable save) {
    int pieceBytes =
        Math.max(
            shard.host().thresholds().stagedPieceBytes(), Math.ceilDiv(state.length, MOST_PIECES));
    int to = Math.min(state.length, from + pieceBytes);
    shard.write(
        from == 0 ? Commit.Operation.PUT : Commit.Operation.APPEND,
        Commit.stagingKey(),
        Arrays.copyOfRange(state, from, to),
        to - from);
    long commit = shard.openCommit();
    Runnable next =
        () -> {
          Check.that(shard.openCommit() > commit, "a staged piece is still in the open batch");
          if (to < state.length && !shard.batchFull()) {
            writePiece(state, to, save);
          } else {
            finish(to == state.length ? state : null, save);
          }
        };
    shard.beforeCommit(() -> shard.schedule(0, next));
  }

  private void finish(byte @Nullable [] state, Runnable save) {
    complete = state;
    save.run();
    complete = null;
    dropLeftovers();
    inUse = false;
  }

  void dropLeftovers() {
    if (shard.flags().has(ShardFlags.Flag.STAGING)) {
      shard.flags().lower(ShardFlags.Flag.STAGING);
      shard.delete(Commit.stagingKey());
    }
  }
}
