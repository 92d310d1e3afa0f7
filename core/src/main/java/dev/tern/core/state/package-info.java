/**
 * An actor's state in its three forms: an object that runs, bytes that rest, and deltas that
 * travel. Pure computation. Whatever an actor's code throws, its state is left as the last good
 * update made it.
 */
@NullMarked
package dev.tern.core.state;

import org.jspecify.annotations.NullMarked;
