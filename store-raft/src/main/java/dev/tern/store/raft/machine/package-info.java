/**
 * What the entries and questions of a group mean: the rules of a region's shards and of the
 * directory, each with the encoding of its requests.
 *
 * <p>Invariant: an entry that passed validation applies the same way on every replica, and never
 * throws for a reason of its own.
 */
@NullMarked
package dev.tern.store.raft.machine;

import org.jspecify.annotations.NullMarked;
