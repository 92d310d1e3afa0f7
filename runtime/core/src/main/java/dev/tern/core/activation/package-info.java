/**
 * Actors in memory. One is an {@link dev.tern.core.activation.Activation} only while something is
 * happening to it. Otherwise it rests as plain bytes, all confirmed, and may be evicted at any
 * time.
 *
 * <p>{@code Activation} checks that nothing rests while it is in use or unconfirmed, and that
 * nothing at rest is saved or given a turn.
 */
@NullMarked
package dev.tern.core.activation;

import org.jspecify.annotations.NullMarked;
