/**
 * The Raft log, in segment files. Invariant: an append returns only after fdatasync, and no entry
 * is read back unless its checksum holds.
 */
@NullMarked
package dev.tern.store.raft.group.log;

import org.jspecify.annotations.NullMarked;
