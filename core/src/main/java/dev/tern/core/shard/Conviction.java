package dev.tern.core.shard;

import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import org.jspecify.annotations.Nullable;

/**
 * A run of one method that was stopped, and is rejected for it. A hook counts as its update.
 *
 * @param id of the call; for a letter it only seeds random numbers, and a query has none
 * @param call the call itself, unless it was a letter or reached a sequencer in a batch
 * @param sender of a letter; for a reminder or a timer, the actor itself
 */
public record Conviction(
    ActorId actor,
    int method,
    RunStopped.Kind kind,
    CallId id,
    CallMessage.@Nullable Call call,
    @Nullable ActorId sender) {}
