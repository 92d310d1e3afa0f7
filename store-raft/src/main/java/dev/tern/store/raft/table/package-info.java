/**
 * One replica's data: a sorted map of bytes for each shard, in RocksDB. It touches the disk and
 * knows nothing of Raft or the network.
 *
 * <p>Invariant: what survives a crash is the state after some whole entry, with that entry's index.
 */
@NullMarked
package dev.tern.store.raft.table;

import org.jspecify.annotations.NullMarked;
