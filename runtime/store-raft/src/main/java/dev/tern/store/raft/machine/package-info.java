/**
 * What the entries and questions of a group mean: the rules of a region's shards and of the
 * directory, each with the encoding of its requests.
 *
 * <p>Invariant: an entry that passed validation applies the same way on every replica, and never
 * throws for a reason of its own.
 *
 * <p>{@code TableMachine} checks that no entry is applied twice or is found malformed, and answers
 * nothing once one has failed half way. That replicas agree cannot be checked on one of them; the
 * simulator compares what they answer.
 */
@NullMarked
package dev.tern.store.raft.machine;

import org.jspecify.annotations.NullMarked;
