package dev.tern.testkit.history;

/** A region's store granted an epoch of the shard that holds an actor, and so ended the last. */
public record EpochGrant(ProbedActor subject, String region, long epoch, long nanos) {}
