/**
 * Reading files as the disk really holds them, and mending them from parity. It knows nothing of
 * what they mean.
 *
 * <p>Invariant: a repair writes only bytes that match the checksum taken while they were sound, so
 * it can never add to the damage. {@code ParityFile.mendStripe} compares before each write.
 */
@NullMarked
package dev.tern.store.raft.group.scrub;

import org.jspecify.annotations.NullMarked;
