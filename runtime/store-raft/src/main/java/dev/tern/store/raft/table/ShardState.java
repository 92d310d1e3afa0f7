package dev.tern.store.raft.table;

import dev.tern.core.store.Store;

/**
 * How far a shard has come.
 *
 * @param assignment the highest that has fenced it
 * @param sequence the last batch applied in this epoch, with {@link Store#ENDED} added if that
 *     {@link #hasEnded}
 */
public record ShardState(long epoch, long assignment, long sequence) {
  static final ShardState UNFENCED = new ShardState(0, 0, 0);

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
}
