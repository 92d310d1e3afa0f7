/**
 * A replicated group: a {@link dev.tern.store.raft.group.Machine} on each of a few nodes, fed the
 * same entries in the same order by SOFAJRaft. It knows nothing of what the entries mean.
 *
 * <p>Invariant: an entry reported as applied is fsynced on a majority and is in the log of every
 * later leader, even when replicas come back with old, empty or damaged disks.
 */
@NullMarked
package dev.tern.store.raft.group;

import org.jspecify.annotations.NullMarked;
