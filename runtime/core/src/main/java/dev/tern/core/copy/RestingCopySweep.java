package dev.tern.core.copy;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has a shard's copies catch up if they have not followed since {@linkplain PrefixAge before a
 * drop}, so that the region can serve them when it is cut off. It reads the store slowly, and ends
 * with a pass that finds none.
 */
public final class RestingCopySweep {
  private static final int PAGE_BYTES = 128 << 10;
  private static final int PAGE_EVERY_MS = 2000;
  private static final int COPY_EVERY_MS = 500;
  private static final int PASS_EVERY_MS = 60_000;
  private static final byte[] COPIES = StoreKeys.images(StoreKeys.Role.COPY);

  private final Shard shard;
  private final Catalog catalog;
  private final Consumer<ActorId> follow;
  private final ArrayDeque<ActorId> found = new ArrayDeque<>();
  private boolean anyInPass;

  private RestingCopySweep(Shard shard, Catalog catalog, Consumer<ActorId> follow) {
    this.shard = shard;
    this.catalog = catalog;
    this.follow = follow;
  }

  /** {@code follow} may leave a copy to the next pass. */
  public static void start(Shard shard, Catalog catalog, Consumer<ActorId> follow) {
    if (shard.epoch() > 1
        && catalog.types().stream()
            .anyMatch(it -> it.instances() == Instances.MULTI && catalog.dropMark(it) != 0)) {
      new RestingCopySweep(shard, catalog, follow).scanLater(COPIES, PAGE_EVERY_MS);
    }
  }

  /** The shards of a host take turns. */
  private void scanLater(byte[] from, long delayMs) {
    shard.schedule(
        delayMs + shard.number(),
        () -> shard.scanInTurn(from, StoreKeys.beyond(COPIES), PAGE_BYTES, this::sift));
  }

  private void sift(Store.Page page) {
    for (Store.Entry entry : page.entries()) {
      ActorId actor = StoreKeys.actorOf(entry.key());
      if (catalog.type(actor.type()) instanceof ActorType<?> type
          && isBehind(entry.value(), type)) {
        found.add(actor);
        anyInPass = true;
      }
    }
    wakeNext(page.more() ? StoreKeys.after(page.entries().getLast().key()) : null);
  }

  private boolean isBehind(byte[] stored, ActorType<?> type) {
    try {
      return CopyHeader.read(StoredState.load(stored).header())
          .restsSinceBefore(catalog.dropMark(type));
    } catch (RuntimeException _) {
      // It is damaged, and its calls are refused.
      return false;
    }
  }

  private void wakeNext(byte @Nullable [] nextPage) {
    if (shard.sealed()) {
      return;
    }
    if (found.poll() instanceof ActorId actor) {
      follow.accept(actor);
      shard.schedule(COPY_EVERY_MS, () -> wakeNext(nextPage));
    } else if (nextPage != null) {
      scanLater(nextPage, PAGE_EVERY_MS);
    } else if (anyInPass) {
      anyInPass = false;
      scanLater(COPIES, PASS_EVERY_MS);
    }
  }
}
