/**
 * The rule by which a replica that cannot trust its disk rejoins its group. Pure: it weighs what
 * the members say, and touches no clock, disk or network.
 */
@NullMarked
package dev.tern.store.raft.group.guard;

import org.jspecify.annotations.NullMarked;
