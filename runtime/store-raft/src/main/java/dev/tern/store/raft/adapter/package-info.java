/**
 * The caller's side: finds a group's replicas, and packs the requests of one loop for them. It uses
 * only that loop's ports.
 *
 * <p>Invariant: every request is answered once, in bounded time. All that it believes about
 * replicas is a hint, and safety rests on none of it.
 *
 * <p>No check could add to that: a request is taken out of the one queue that holds it in order to
 * be answered, and an answer that never comes passes no line. {@code GroupClientTest} tests both.
 */
@NullMarked
package dev.tern.store.raft.adapter;

import org.jspecify.annotations.NullMarked;
