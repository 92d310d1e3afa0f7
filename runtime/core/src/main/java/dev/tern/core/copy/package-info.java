/**
 * A region's copy of a multi-instance actor: a cached prefix of the confirmed order, and a journal
 * of the region's own updates beyond it. An update is sent on only once it is journaled, and leaves
 * the journal only in the batch that caches a state containing it. So every receipt is decidable
 * here. No update enters the journal after a later one of the same client or socket.
 *
 * <p>The code checks that a stored journal has no gap, that no verdict is taken back or saved for
 * an update that was never accepted, that no stream's mark falls, and that the prefix never
 * shrinks.
 */
@NullMarked
package dev.tern.core.copy;

import org.jspecify.annotations.NullMarked;
