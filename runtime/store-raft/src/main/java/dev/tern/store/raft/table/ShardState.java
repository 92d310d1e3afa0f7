package dev.tern.store.raft.table;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.GroupLayout;
import dev.tern.core.store.Store;

/**
 * How far a shard has come.
 *
 * @param assignment the highest that has fenced it
 * @param sequence the last batch applied in this epoch, with {@link Store#ENDED} added if that
 *     {@link #hasEnded}
 */
public record ShardState(long epoch, long assignment, long sequence) {
  public static final ShardState UNFENCED = new ShardState(0, 0, 0);

  /** The sequence of an epoch that has ended for good, as all did up to disk format 7. */
  private static final long ENDED = Long.MAX_VALUE;

  public ShardState fenced(long byAssignment, long leastEpoch) {
    return new ShardState(Math.max(epoch + 1, leastEpoch), byAssignment, 0);
  }

  /** The epoch takes no more batches and passes no check, though no other has been granted. */
  public ShardState ended() {
    return new ShardState(epoch, assignment, ENDED);
  }

  /** The same, but it takes those that {@link Store#ENDED} allows. */
  public ShardState endedButForLateBatches() {
    return new ShardState(epoch, assignment, sequence | Store.ENDED);
  }

  public boolean hasEnded() {
    return sequence >= Store.ENDED;
  }

  public boolean takesLateBatches() {
    return hasEnded() && sequence != ENDED;
  }

  public ShardState advanced() {
    return new ShardState(epoch, assignment, sequence + 1);
  }

  /** In a group that sends callers to another. Its epoch is never 0, so that it is saved. */
  public ShardState awayIn(int group) {
    return new ShardState(Math.max(1, epoch), Long.MAX_VALUE - group, ENDED);
  }

  public boolean isAway() {
    return hasEnded() && assignment > Long.MAX_VALUE - GroupLayout.MOST_GROUPS;
  }

  /** Of one that {@link #isAway}. */
  public int otherGroup() {
    return (int) (Long.MAX_VALUE - assignment);
  }

  public static ShardState read(Input in) {
    return new ShardState(in.readVarLong(), in.readVarLong(), in.readVarLong());
  }

  public Output write(Output out) {
    return out.writeVarLong(epoch).writeVarLong(assignment).writeVarLong(sequence);
  }
}
