package dev.tern.store.raft.table;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.GroupLayout;
import dev.tern.core.store.Store;

/**
 * How far a shard has come.
 *
 * @param assignment the highest that has fenced it
 * @param sequence the last batch applied in this epoch, with {@link Store#ENDED} added if that
 *     {@link #hasEnded}
 * @param token the {@link EpochToken} of the epoch's owner
 */
public record ShardState(long epoch, long assignment, long sequence, int token) {
  public static final ShardState UNFENCED = new ShardState(0, 0, 0);

  /** The sequence of an epoch that has ended for good, as all did up to disk format 7. */
  private static final long ENDED = Long.MAX_VALUE;

  /** Added to a written epoch, it says that a token follows. None did up to disk format 8. */
  private static final long TOKEN_FOLLOWS = 1L << 62;

  /** One whose epoch has no owner, or one from before there were tokens. */
  public ShardState(long epoch, long assignment, long sequence) {
    this(epoch, assignment, sequence, EpochToken.NONE);
  }

  public boolean isOwnedBy(long ownersEpoch, int ownersToken) {
    return epoch == ownersEpoch && token == ownersToken;
  }

  public ShardState fenced(long byAssignment, long leastEpoch, int byToken) {
    return new ShardState(Math.max(epoch + 1, leastEpoch), byAssignment, 0, byToken);
  }

  /** The epoch takes no more batches and passes no check, though no other has been granted. */
  public ShardState ended() {
    return new ShardState(epoch, assignment, ENDED, token);
  }

  /** The same, but it takes those that {@link Store#ENDED} allows. */
  public ShardState endedButForLateBatches() {
    return new ShardState(epoch, assignment, sequence | Store.ENDED, token);
  }

  public boolean hasEnded() {
    return sequence >= Store.ENDED;
  }

  public boolean takesLateBatches() {
    return hasEnded() && sequence != ENDED;
  }

  public ShardState advanced() {
    return new ShardState(epoch, assignment, sequence + 1, token);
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
    long head = in.readVarLong();
    return new ShardState(
        head & ~TOKEN_FOLLOWS,
        in.readVarLong(),
        in.readVarLong(),
        head < TOKEN_FOLLOWS ? EpochToken.NONE : in.readInt());
  }

  public Output write(Output out) {
    boolean hasToken = token != EpochToken.NONE;
    out.writeVarLong(hasToken ? epoch | TOKEN_FOLLOWS : epoch);
    out.writeVarLong(assignment).writeVarLong(sequence);
    return hasToken ? out.writeInt(token) : out;
  }
}
