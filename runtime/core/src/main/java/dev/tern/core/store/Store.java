package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A region's store, as one loop sees it: for each shard an epoch and a sorted map of bytes.
 *
 * <p>Shards are numbered 0 to {@link #SYSTEM_SHARD}. Every callback runs exactly once, in bounded
 * time. A failure says nothing about the outcome; the caller retries, and sets the pace. A shard's
 * requests are normally carried out in the order made, but safety does not depend on that.
 */
public interface Store {
  /** Holds the coordinator's own records. It belongs to group 0. */
  int SYSTEM_SHARD = Limits.SHARDS;

  /** In place of an epoch: the takeover rested on an older assignment than one already used. */
  long DECLINED = 0;

  /** In place of a cold start's id, from a store that cannot tell when it may have gone back. */
  long NO_COLD_START = 0;

  /**
   * A cold start adds this to the sequence that each epoch has reached. Until the next fence, the
   * epoch takes only the batches that are numbered on from there, and answers only reads at that
   * very mark.
   */
  long ENDED = 1L << 62;

  /** The reason for which a commit fails if one of its batches comes too early. */
  String TOO_EARLY = "a batch came before its turn, or the store has lost earlier ones";

  /**
   * Up to disk format 5 an operator could accept a loss of data in place. The store then ended
   * every epoch, and went on from the next multiple of this. No store does so now, but what was
   * lost then is still missing, so its shards still tell from their epochs how often that was.
   */
  long EPOCHS_BETWEEN_LOSSES = 1 << 22;

  /** A store did that at most so often, since a shard's tickets leave 27 bits for its epoch. */
  long MAX_LOSSES = (1 << 27) / EPOCHS_BETWEEN_LOSSES - 1;

  /**
   * What a takeover is answered with.
   *
   * @param epoch the shard's new one, or {@link #DECLINED}
   * @param coldStart the random id of the group's latest cold start. Whenever a group may have lost
   *     a commit, it ends every epoch and takes a new id before it answers again. So two fences
   *     with the same id show that it has kept all that it confirmed between them.
   * @param token the {@link EpochToken} that each batch and read of the epoch must bear
   */
  record Fence(long epoch, long coldStart, int token) {
    public Fence(long epoch, long coldStart) {
      this(epoch, coldStart, EpochToken.NONE);
    }
  }

  /** A view of a shard that includes the epoch's batches up to {@code sequence}. */
  record Mark(int shard, long epoch, int token, long sequence) {}

  record Entry(byte[] key, byte[] value) {
    public static Entry read(Input in) {
      return new Entry(in.readBytes(), in.readBytes());
    }

    public void write(Output out) {
      out.writeBytes(key).writeBytes(value);
    }

    public int sizeBytes() {
      return key.length + value.length;
    }
  }

  /** Entries in unsigned key order, and whether the range may hold more after the last. */
  record Page(List<Entry> entries, boolean more) {}

  /** How many independently replicated groups the region was founded with. */
  int groups();

  /** The groups that it has by now, as far as this loop has heard. */
  default GroupLayout layout() {
    return new GroupLayout(groups(), groups());
  }

  /**
   * The group that is believed to serve a shard. A shard keeps its epoch as it moves, and a request
   * that is addressed to the wrong group follows it, so a wrong belief costs only time.
   */
  default int groupOf(int shard) {
    return groupOf(shard, groups());
  }

  /**
   * Whether it carries out {@link Commit.Operation#PUT_STAGED}. That is of use where commits share
   * one log, so that a large one delays all that follow it.
   */
  default boolean takesStagedValues() {
    return false;
  }

  /** Whether it carries out {@link #fenceUnlessEnded}, and takes batches as {@link #ENDED} says. */
  default boolean takesLateBatches() {
    return false;
  }

  /**
   * Whether a failover that Tern has no part in may put a copy in its place which lacks the latest
   * commits. A commit then counts only once its marks are on the nodes' own disks.
   */
  default boolean mayFailOverToALateCopy() {
    return false;
  }

  /** Whether a host's node is known to have one of a group's replicas. */
  default boolean hasReplicaOn(int group, Address host) {
    return false;
  }

  /** Whether the group's requests go to a leader on another node, which passes them on. */
  default boolean isLedElsewhere(int group) {
    return false;
  }

  /**
   * Says which shards this loop's node hosts. A group is best led where most of its shards are, so
   * that a commit crosses the network once.
   */
  default void hostedHere(BitSet shards) {}

  /** Null if it has no logs to ship, so that its region can have no standby. */
  default @Nullable Shipping shipping() {
    return null;
  }

  /** Null if it cannot be backed up. */
  default @Nullable Cuts cuts() {
    return null;
  }

  /** Each group holds one run of consecutive shards. This is their order, until the store grows. */
  static int groupOf(int shard, int groups) {
    return shard == SYSTEM_SHARD ? 0 : shard * groups / Limits.SHARDS;
  }

  /**
   * Durably raises the shard's epoch and answers with it, or with {@link #DECLINED} if a higher
   * assignment has fenced it. No epoch is 0. One is granted twice only by a store that has gone
   * back, and then with another token.
   */
  void fence(int shard, long assignment, Consumer<Result<Fence>> done);

  /**
   * As {@link #fence}, unless a cold start has ended the shard's last epoch. Nothing is changed
   * then, and {@code ended} is told where that epoch stands, in place of {@code done}.
   */
  default void fenceUnlessEnded(
      int shard, long assignment, Consumer<Mark> ended, Consumer<Result<Fence>> done) {
    fence(shard, assignment, done);
  }

  /**
   * As a {@link #fence} before the first assignment, to an epoch above this one. That lets a new
   * store go on from a backup's epochs.
   */
  default void fenceAbove(int shard, long epoch, Consumer<Result<Fence>> done) {
    throw new UnsupportedOperationException("no backup can be restored into this store");
  }

  /**
   * Applies each batch of the commit atomically, if its epoch and token are the shard's and its
   * sequence is the epoch's next, counting from 1. A repeated batch is skipped. A batch that comes
   * too early is not applied and fails the commit. Answers, once all is durable, with the shards
   * whose epoch was stale, as one with another token is.
   */
  void commit(int group, Commit commit, Consumer<Result<int[]>> done);

  /**
   * For a commit with no writes: answers with the shards whose epoch was stale at some instant
   * after this call began.
   */
  void check(int group, Commit commit, Consumer<Result<int[]>> done);

  /**
   * Reads a key at or after the mark. Fails if the view at hand is of a later epoch, or of another
   * token.
   */
  void read(Mark mark, byte[] key, Consumer<Result<Optional<byte[]>>> done);

  /**
   * Reads the keys in {@code [from, to)}, as {@link #read} does, stopping at the latest after the
   * entry that takes the page to {@code maxBytes}. A page that says there is more is never empty.
   */
  void scan(Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done);
}
