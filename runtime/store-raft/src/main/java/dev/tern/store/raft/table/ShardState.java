package dev.tern.store.raft.table;

/**
 * How far a shard has come.
 *
 * @param assignment the highest that has fenced it
 * @param sequence the last batch applied in this epoch
 */
public record ShardState(long epoch, long assignment, long sequence) {
  static final ShardState UNFENCED = new ShardState(0, 0, 0);

  public ShardState fenced(long byAssignment, long leastEpoch) {
    return new ShardState(Math.max(epoch + 1, leastEpoch), byAssignment, 0);
  }

  public ShardState advanced() {
    return new ShardState(epoch, assignment, sequence + 1);
  }
}
