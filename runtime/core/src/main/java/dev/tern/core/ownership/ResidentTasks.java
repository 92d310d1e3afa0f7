package dev.tern.core.ownership;

import dev.tern.core.ActorId;
import dev.tern.core.effects.TaskStarter;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.TaskStorage;
import java.util.List;
import java.util.function.Supplier;

/**
 * What runs the tasks of the actors that this region owns. Each unfinished one has a mark in its
 * actor's outbox, which goes along with the actor.
 */
public interface ResidentTasks extends TaskStarter {
  /** Takes the call of a task whose actor is here, and may have been deleted. */
  void call(CallAttempt attempt, boolean actorDeleted, Supplier<TaskStorage> storage);

  /** Takes up an entry of the outbox, or returns false if it is no task's mark. */
  boolean restore(byte[] entry);

  /** The same, for one that has come from another region, and is added to the open batch. */
  boolean adopt(byte[] entry);

  List<byte[]> marksOf(ActorId actor);

  /** Says that the actor's next region has them. */
  void deleteMarksOf(ActorId actor);
}
