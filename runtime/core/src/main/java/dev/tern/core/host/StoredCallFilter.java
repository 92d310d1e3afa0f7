package dev.tern.core.host;

import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.CallSearch;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.schema.DroppedInCalls;
import dev.tern.core.schema.Schema;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.store.Store;
import dev.tern.core.task.SleeperContents;
import dev.tern.core.task.TaskMark;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Gives the rows of a {@link CallSearch}. */
final class StoredCallFilter {
  private final boolean inMarks;
  private final DroppedInCalls dropped;

  StoredCallFilter(CallSearch search, Schema recorded) {
    this.inMarks = search.inMarks();
    this.dropped = new DroppedInCalls(recorded, search.build());
  }

  /** Null if the entry needs nothing that is dropped. One that is damaged makes no call. */
  @Nullable ActorRow rowOf(ActorId actor, Store.Entry entry) {
    Set<String> names = new TreeSet<>();
    try {
      if (!inMarks) {
        searchHeader(actor, entry.value(), names);
      } else if (StoreKeys.isTaskMark(entry.key())) {
        TaskMark mark = TaskMark.of(entry.value());
        names.addAll(dropped.neededBy(actor.type(), mark.method(), mark.arguments()));
      }
    } catch (RuntimeException _) {
      return null;
    }
    byte[] list = new Output().writeList(names, (it, out) -> out.writeString(it)).toBytes();
    return names.isEmpty() ? null : ActorRow.of(actor, 1, false, list);
  }

  private void searchHeader(ActorId actor, byte[] stored, Set<String> names) {
    for (Send letter : OwnershipHeader.lettersIn(stored)) {
      for (Send it = letter; it != null; it = it.otherwise()) {
        names.addAll(dropped.neededBy(it.to().type(), it.method(), it.arguments()));
      }
    }
    for (byte[] packed : OwnershipHeader.sleepersIn(stored)) {
      SleeperContents task = SleeperContents.of(packed);
      names.addAll(dropped.neededBy(actor.type(), task.method(), task.arguments()));
      task.results().stream().flatMap(dropped::constantsIn).forEach(names::add);
    }
  }
}
