package dev.tern.core.task;

import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.shard.StoreKeys;

/**
 * What makes two runs those of one task.
 *
 * @param region for a task that began at a copy, that copy's region; 0 if it follows its actor
 */
record TaskName(ActorId actor, int region, CallId id) {
  byte[] markKey() {
    return StoreKeys.taskMark(actor, region, id);
  }
}
