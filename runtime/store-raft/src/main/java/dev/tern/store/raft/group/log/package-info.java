/**
 * The Raft log, in segment files. Invariant: an append returns only after fdatasync, and no entry
 * is read back unless its checksum holds.
 *
 * <p>{@code Segment} checks that what it counts as written is what it synced, and {@code
 * SegmentLog} that indexes follow on and terms never fall. Whether the disk honours the sync cannot
 * be checked from here. A checksum that fails is damage and not a bug: {@code LogFrame.read}, the
 * only way to an entry on the disk, then finds none.
 */
@NullMarked
package dev.tern.store.raft.group.log;

import org.jspecify.annotations.NullMarked;
