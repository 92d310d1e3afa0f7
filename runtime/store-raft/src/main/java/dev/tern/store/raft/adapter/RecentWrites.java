package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Malformed;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store;
import dev.tern.core.store.Store.Mark;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What this loop wrote a moment ago. Followers apply the log in batches, so a read of that would
 * find its own replica behind, and goes straight to the leader.
 *
 * <p>A busy shard was always written a moment ago, but the actor being loaded was not. So keys are
 * followed too, in a few buckets a shard, and a read asks only for the last batch that wrote to its
 * bucket. A later batch cannot change its answer.
 *
 * <p>A fence does not count as a write of a key. The calls that waited for a takeover come all at
 * once, and if every heir sent their reads to the leader, one node would make them all. A follower
 * that lacks the fence says so, and has it a moment later.
 */
final class RecentWrites {
  private static final long FOLLOWER_LAG_MS = 60;
  private static final int BUCKET_BITS = 6;

  /** How far a replica must have come to answer a question, and whether a follower may not have. */
  record Need(Mark mark, boolean recent) {}

  private final long[] recentUntilMs = new long[Store.SYSTEM_SHARD + 1];
  private final @Nullable History[] histories = new History[Store.SYSTEM_SHARD + 1];

  RecentWrites() {
    Arrays.fill(recentUntilMs, Long.MIN_VALUE);
  }

  Need ofShard(Mark mark, long nowMs) {
    return new Need(mark, mark.shard() < histories.length && nowMs < recentUntilMs[mark.shard()]);
  }

  Need ofKey(Mark mark, byte[] key, long nowMs) {
    History history = mark.shard() < histories.length ? histories[mark.shard()] : null;
    if (history == null || history.epoch != mark.epoch() || history.through < mark.sequence()) {
      return mark.sequence() == 0 ? new Need(mark, false) : ofShard(mark, nowMs);
    }
    int bucket = bucket(key, 0, key.length);
    return new Need(
        new Mark(
            mark.shard(),
            mark.epoch(),
            mark.token(),
            Math.min(mark.sequence(), history.sequences[bucket])),
        nowMs < history.recentUntilMs[bucket]);
  }

  void add(int shard, long nowMs) {
    if (shard < recentUntilMs.length) {
      recentUntilMs[shard] = nowMs + FOLLOWER_LAG_MS;
    }
  }

  void add(Commit commit, long nowMs) {
    try {
      commit.accept(new Noting(nowMs));
    } catch (Malformed _) {
      // The leader refuses it, and says why. What takes its place may have other writes.
      Arrays.fill(histories, null);
    }
  }

  private static int bucket(byte[] bytes, int at, int length) {
    int hash = 0;
    for (int i = at; i < at + length; i++) {
      hash = 31 * hash + bytes[i];
    }
    return (hash * 0x9E3779B9) >>> (Integer.SIZE - BUCKET_BITS);
  }

  /** One epoch of a shard, every batch of which has passed through here. */
  private static final class History {
    final long epoch;
    final long[] sequences = new long[1 << BUCKET_BITS];
    final long[] recentUntilMs = new long[1 << BUCKET_BITS];
    long through;

    History(long epoch) {
      this.epoch = epoch;
      Arrays.fill(recentUntilMs, Long.MIN_VALUE);
    }
  }

  private final class Noting implements Commit.Visitor {
    private final long nowMs;
    private @Nullable History history;
    private long sequence;

    Noting(long nowMs) {
      this.nowMs = nowMs;
    }

    @Override
    public boolean batch(int shard, long epoch, int token, long batchSequence) {
      if (batchSequence == 0 || shard >= histories.length) {
        return false;
      }
      add(shard, nowMs);
      History known = histories[shard];
      if (known == null || known.epoch < epoch) {
        known = new History(epoch);
        histories[shard] = known;
      }
      // After a batch that was not seen, the history goes no further, and reads ask for all.
      if (known.epoch != epoch || batchSequence > known.through + 1) {
        return false;
      }
      known.through = Math.max(known.through, batchSequence);
      history = known;
      sequence = batchSequence;
      return true;
    }

    @Override
    public void write(
        Operation operation, byte[] bytes, int keyAt, int keyLength, int valueAt, int length) {
      if (history != null) {
        int bucket = bucket(bytes, keyAt, keyLength);
        history.sequences[bucket] = Math.max(history.sequences[bucket], sequence);
        history.recentUntilMs[bucket] = nowMs + FOLLOWER_LAG_MS;
      }
    }
  }
}
