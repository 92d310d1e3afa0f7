/**
 * An actor's state in its three forms: an object that runs, bytes that rest, and deltas that
 * travel. Pure computation. Whatever an actor's code throws, its state is left as the last good
 * update made it.
 *
 * <p>That has no check, which would mean encoding the state before every update. The simulator
 * deals updates that throw after a change.
 */
@NullMarked
package dev.tern.core.state;

import org.jspecify.annotations.NullMarked;
