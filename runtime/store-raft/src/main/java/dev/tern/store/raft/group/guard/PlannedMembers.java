package dev.tern.store.raft.group.guard;

/**
 * A group's members by a plan, which outlives their logs.
 *
 * @param committed an entry that was committed when these were the members, or none at its founding
 */
public record PlannedMembers(GroupMembers roster, LogPosition committed) {}
