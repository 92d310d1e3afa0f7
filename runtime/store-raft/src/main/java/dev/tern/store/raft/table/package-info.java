/**
 * One replica's data: a sorted map of bytes for each shard, in RocksDB. It touches the disk and
 * knows nothing of Raft or the network.
 *
 * <p>Invariant: what survives a crash is the state after some whole entry, with that entry's index.
 *
 * <p>{@code BufferedTables} checks that it never folds half an entry or drops an overlay that is
 * not folded, and that each fold stored its index. {@code AppliedState} checks that no epoch or
 * sequence falls.
 */
@NullMarked
package dev.tern.store.raft.table;

import org.jspecify.annotations.NullMarked;
