/**
 * What a client may do. Every call is judged once, where it enters the cluster: by a {@link
 * dev.tern.core.access.AuthorizedConnection} on Tern's own protocol, and by a {@link
 * dev.tern.core.access.GuardedCaller} at a gateway. Nodes trust each other, so nothing further in
 * knows who called.
 *
 * <p>Invariant: no id that a client chose reaches an actor except through that client's {@link
 * dev.tern.core.access.SubjectCallIds}.
 *
 * <p>It has no check, because a scoped id looks like any other. {@code AccessTest} tries every way
 * in.
 */
@NullMarked
package dev.tern.core.access;

import org.jspecify.annotations.NullMarked;
