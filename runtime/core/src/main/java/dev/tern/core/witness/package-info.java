/**
 * Notices that a region's store has gone back in time, which nothing inside it can show. Each shard
 * leaves a {@link dev.tern.core.link.CommitMark} with the same shard of every other region and a
 * few hosts of its own, and asks for it back before it opens, unless the store has had no cold
 * start since it last did. journal/witnesses.md and journal/cold-start.md have the argument.
 *
 * <p>A shard exchanges nothing else with a region until it has seen that it reaches the mark which
 * that region holds, or an earlier epoch has since the last cold start. So a mark is only ever
 * replaced by one that contains it.
 */
@NullMarked
package dev.tern.core.witness;

import org.jspecify.annotations.NullMarked;
