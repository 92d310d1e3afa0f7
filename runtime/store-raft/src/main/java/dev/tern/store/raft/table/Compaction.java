package dev.tern.store.raft.table;

/** How RocksDB merges its sorted files. */
public enum Compaction {
  /** Rewrites data more often, and takes little more disk than the data. For large values. */
  LEVELED,
  /**
   * Rewrites less, and may take thrice the disk. For very many small values that seldom change.
   * Most writes are then of new keys, so the tables keep a {@link StoredKeyFilter}.
   */
  TIERED
}
