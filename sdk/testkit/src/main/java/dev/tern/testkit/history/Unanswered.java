package dev.tern.testkit.history;

/** An attempt that a client sent to a node, and how long it waited in vain. */
public record Unanswered(Operation operation, String node, long sentNanos, long waitedNanos) {}
