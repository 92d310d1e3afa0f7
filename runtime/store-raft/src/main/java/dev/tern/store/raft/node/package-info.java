/**
 * The replica's side: opens and retires this node's replicas, and serves requests from them. All
 * runs on the store's loop, but for reads and files, which go to a few worker threads.
 */
@NullMarked
package dev.tern.store.raft.node;

import org.jspecify.annotations.NullMarked;
