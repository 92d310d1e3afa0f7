package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Malformed;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store;
import java.util.Arrays;

/**
 * The shards that this loop wrote a moment ago. Followers apply the log in batches, so a read of
 * such a shard would find its own replica behind, and make two trips instead of one.
 */
final class RecentWrites {
  private static final long FOLLOWER_LAG_MS = 60;

  private final long[] recentUntilMs = new long[Store.SYSTEM_SHARD + 1];

  RecentWrites() {
    Arrays.fill(recentUntilMs, Long.MIN_VALUE);
  }

  boolean includes(int shard, long nowMs) {
    return shard < recentUntilMs.length && nowMs < recentUntilMs[shard];
  }

  void add(int shard, long nowMs) {
    if (shard < recentUntilMs.length) {
      recentUntilMs[shard] = nowMs + FOLLOWER_LAG_MS;
    }
  }

  void add(Commit commit, long nowMs) {
    try {
      commit.accept(
          new Commit.Visitor() {
            @Override
            public boolean batch(int shard, long epoch, long sequence) {
              if (sequence != 0) {
                add(shard, nowMs);
              }
              return false;
            }

            @Override
            public void write(
                Operation operation,
                byte[] bytes,
                int keyAt,
                int keyLength,
                int valueAt,
                int length) {}
          });
    } catch (Malformed _) {
      // The leader refuses it, and says why.
    }
  }
}
