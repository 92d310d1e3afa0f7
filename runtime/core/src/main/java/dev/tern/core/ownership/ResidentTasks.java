package dev.tern.core.ownership;

import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.TaskStorage;
import java.util.function.Supplier;

/** What runs the tasks of the actors that this region owns. */
public interface ResidentTasks {
  /** Takes the call of a task whose actor is here, and may have been deleted. */
  void call(CallAttempt attempt, boolean actorDeleted, Supplier<TaskStorage> storage);
}
