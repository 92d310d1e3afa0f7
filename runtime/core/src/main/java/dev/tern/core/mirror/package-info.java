/**
 * Keeps the updates that a host has answered, and its store has yet to take, in the memory of
 * another node. So a tentative answer waits for no disk, and still outlives its host.
 *
 * <p>Only the very next epoch of a shard is given what an epoch left. Any later one follows an
 * epoch that may have gone without, and has shown views or given verdicts that say so. Nothing that
 * is confirmed rests on a neighbour: a part that is missing is rejected as lost.
 */
@NullMarked
package dev.tern.core.mirror;

import org.jspecify.annotations.NullMarked;
