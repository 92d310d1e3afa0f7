/**
 * The default store: each region's shards, and the directory that all regions share, kept in
 * RocksDB and replicated by Raft. A node that holds replicas runs a {@link
 * dev.tern.store.raft.StoreNode}; each loop that uses them has its own {@link
 * dev.tern.store.raft.StoreAdapters}.
 */
@NullMarked
package dev.tern.store.raft;

import org.jspecify.annotations.NullMarked;
