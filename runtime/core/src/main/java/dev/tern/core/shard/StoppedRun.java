package dev.tern.core.shard;

import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;

/**
 * A run of one method that was stopped, and is rejected for it. A hook counts as its update.
 *
 * @param id of the call; for a letter it only seeds random numbers, and a query has none
 * @param caller whom the quarantine holds it against
 */
public record StoppedRun(
    ActorId actor, int method, RunStopped.Kind kind, CallId id, String caller) {}
