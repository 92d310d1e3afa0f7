package dev.tern.store.raft.identity;

import java.io.IOException;

/** A database that keeps a region's shards in place of its replicas, as founding sees it. */
@FunctionalInterface
public interface ShardDatabase {
  /** The region keeps its shards in its own replicas. */
  ShardDatabase NONE = _ -> "";

  /**
   * Makes the region's tables, and returns what tells them from any others. It may block, and may
   * be repeated.
   *
   * @throws IOException with what to do, if it cannot, or if they have been used
   */
  String prepare(long cluster) throws IOException;

  default boolean holdsShards() {
    return !equals(NONE);
  }
}
