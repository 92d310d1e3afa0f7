/**
 * Which nodes should hold and lead each group. It decides and does no I/O.
 *
 * <p>Invariant: a group gains or loses one member at a time, and a plan is only advice. Raft makes
 * each change, so a wrong or doubled planner loses nothing.
 *
 * <p>Both planners check each plan that they make. One that fails the check stops the replica that
 * leads, so that another node plans.
 */
@NullMarked
package dev.tern.store.raft.placement;

import org.jspecify.annotations.NullMarked;
