/**
 * The fenced shard. Turns run ahead on unconfirmed state while their writes are committed in order
 * under the shard's epoch. Nothing that depends on a write, or on still being the owner, leaves
 * before a commit or fence check that began after it has succeeded.
 *
 * <p>{@code Shard} checks that batches are confirmed in order and only once sealed. A failed check
 * ends the epoch, so that what waits at the gate never leaves. What an output depends on is known
 * only to the code that holds it, so the simulator tests that, by killing nodes just after they
 * have sent something.
 */
@NullMarked
package dev.tern.core.shard;

import org.jspecify.annotations.NullMarked;
