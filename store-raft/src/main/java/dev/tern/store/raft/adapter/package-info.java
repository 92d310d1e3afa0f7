/**
 * The caller's side: finds a group's replicas, and packs the requests of one loop for them. It uses
 * only that loop's ports.
 *
 * <p>Invariant: every request is answered once, in bounded time. All that it believes about
 * replicas is a hint, and safety rests on none of it.
 */
@NullMarked
package dev.tern.store.raft.adapter;

import org.jspecify.annotations.NullMarked;
