package dev.tern.store.raft.table;

/** How RocksDB merges its sorted files. */
enum Compaction {
  /** Rewrites data more often, and takes little more disk than the data. */
  LEVELED,
  /** Rewrites less, and may take thrice the disk. */
  TIERED
}
