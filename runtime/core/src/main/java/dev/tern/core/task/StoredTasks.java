package dev.tern.core.task;

import dev.tern.core.ActorId;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.Arrays;
import java.util.stream.Stream;

/** Finds the tasks that have begun and not ended in a store's rows, whether awake or asleep. */
public final class StoredTasks {
  private StoredTasks() {}

  /** Given any one row of the actor. */
  public static Stream<TaskMark> in(ActorId actor, Store.Entry row) {
    if (Arrays.equals(row.key(), StoreKeys.image(StoreKeys.Role.HOME, actor))) {
      return OwnershipHeader.sleepersIn(row.value()).stream()
          .map(it -> Sleeper.of(it).task().mark());
    }
    return StoreKeys.isTaskMark(row.key()) ? Stream.of(TaskMark.of(row.value())) : Stream.empty();
  }
}
