/**
 * The host's side of watching: one {@link dev.tern.core.watch.StandingQuery} for each question that
 * someone in the region awaits.
 *
 * <p>A topic never reads an actor's state. It makes ordinary queries, so each value has passed the
 * same fence and output gate as any read. Nothing here is durable: watchers keep their own marks,
 * and ask again when their {@link dev.tern.core.watch.CallerLeases lease} has lapsed. A shard that
 * nobody watches holds nothing of this package.
 *
 * <p>{@code StandingQuery} checks that a linearizable value never goes back in time.
 */
@NullMarked
package dev.tern.core.watch;

import org.jspecify.annotations.NullMarked;
