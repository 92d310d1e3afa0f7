package dev.tern.core.copy;

import dev.tern.core.ActorId;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.function.Consumer;

/**
 * Now and then wakes, one after another, each of a shard's copies that has an {@link
 * VerdictArchive}, so that it deletes what has expired. It finds them in the store, so in between
 * they take no memory.
 */
public final class VerdictArchiveSweep {
  private static final int EVERY_MS = 2 * 60_000;
  private static final int STEP_MS = 50;
  private static final int TROUBLE_MS = 5000;

  private final Shard shard;
  private final Consumer<ActorId> tidy;
  private boolean running;

  /** Whether a page has been written or found since the pass began. */
  private boolean anyPages;

  public VerdictArchiveSweep(Shard shard, Consumer<ActorId> tidy) {
    this.shard = shard;
    this.tidy = tidy;
    if (shard.meta().hasMemories()) {
      schedulePass();
    }
  }

  /** Says that the shard has pages, as of its open batch. */
  void notePages() {
    shard.meta().markHasMemories();
    anyPages = true;
    if (!running) {
      schedulePass();
    }
  }

  /** A scan sees only what is confirmed, so the pass waits for all that has been written. */
  private void schedulePass() {
    running = true;
    shard.schedule(
        EVERY_MS,
        () -> {
          anyPages = false;
          shard.afterCommit(() -> step(StoreKeys.archives()));
        });
  }

  private void step(byte[] from) {
    // A sealed shard keeps everything for its heir.
    if (shard.sealed()) {
      return;
    }
    if (shard.loadTrouble() != null) {
      shard.schedule(TROUBLE_MS, () -> step(from));
    } else {
      shard.scanInTurn(from, StoreKeys.beyond(StoreKeys.archives()), 1, this::found);
    }
  }

  private void found(Store.Page page) {
    if (!page.entries().isEmpty()) {
      ActorId actor = StoreKeys.actorOf(page.entries().getFirst().key());
      anyPages = true;
      tidy.accept(actor);
      shard.schedule(STEP_MS, () -> step(StoreKeys.beyond(StoreKeys.archives(actor))));
    } else if (anyPages) {
      schedulePass();
    } else {
      running = false;
    }
  }
}
