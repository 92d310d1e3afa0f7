/**
 * A replicated group: a {@link dev.tern.store.raft.group.ReplicatedStateMachine} on each of a few
 * nodes, fed the same entries in the same order by SOFAJRaft. It knows nothing of what the entries
 * mean.
 *
 * <p>Invariant: an entry reported as applied is fsynced on a majority and is in the log of every
 * later leader, even when replicas come back with old, empty or damaged disks.
 *
 * <p>One replica cannot see the others' disks, so it checks its own part: it leads only with all
 * that it may have acknowledged ({@code AdmittedReplica}), no new entry takes the index of one that
 * it has applied ({@code LogApplier}), and no leader makes it drop one ({@code
 * SegmentLog.truncateSuffix}). A failed check stops the replica, whose callers are refused or left
 * in doubt.
 */
@NullMarked
package dev.tern.store.raft.group;

import org.jspecify.annotations.NullMarked;
