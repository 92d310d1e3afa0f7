/**
 * Which region has an actor, and running it there. The record in the owner's shard is the
 * authority, and everything else is a hint. An actor is created only on a linearizable claim or in
 * its birth region, and it arrives only after its last owner has durably given it up. The highest
 * generation wins.
 *
 * <p>{@code OwnershipRecord} checks that a generation never falls and that only an actor that was
 * given up is dropped. {@code OwnedActor} checks that an actor is saved only while it is here, and
 * that its version only rises.
 */
@NullMarked
package dev.tern.core.ownership;

import org.jspecify.annotations.NullMarked;
