/**
 * Which nodes should hold and lead each group. It decides and does no I/O.
 *
 * <p>Invariant: a group gains or loses one member at a time, and a plan is only advice. Raft makes
 * each change, so a wrong or doubled planner loses nothing.
 */
@NullMarked
package dev.tern.store.raft.placement;

import org.jspecify.annotations.NullMarked;
