package dev.tern.testkit.history;

/** A cold start of a region's store, which ends the epoch of every shard there. */
public record StoreRestart(String region, long nanos) {}
