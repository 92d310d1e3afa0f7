package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.store.Store;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** A shard's {@link ChangeLog} for each type that has ever been followed. */
public final class ChangeLogs {
  private final Shard shard;
  private @Nullable Int2ObjectOpenHashMap<ChangeLog> byType;

  ChangeLogs(Shard shard) {
    this.shard = shard;
  }

  /** Call this in the batch in which an actor gets a new version, or arrives. */
  public void note(ActorId actor, int stateBytes) {
    if (byType != null && byType.get(actor.type()) instanceof ChangeLog log) {
      log.note(actor, stateBytes);
    }
  }

  public ChangeLog of(int type) {
    if (byType == null) {
      byType = new Int2ObjectOpenHashMap<>(2);
    }
    return byType.computeIfAbsent(type, _ -> new ChangeLog(shard, type));
  }

  /** Takes up a stored entry, and returns whether it is a log's. */
  boolean restore(Store.Entry entry) {
    boolean own = StoreKeys.isChangeLog(entry.key());
    if (own) {
      of(StoreKeys.typeOfChangeLog(entry.key())).restore(new Input(entry.value()));
    }
    return own;
  }
}
