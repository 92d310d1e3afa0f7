package dev.tern.core.activation;

import dev.tern.core.ActorId;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Image;
import dev.tern.core.store.Store;

/**
 * Reads ahead through the actors of a shard that has changed hosts. Each cold call earns one page,
 * so a shard that nobody calls is not read, and the busiest are warm first.
 */
final class Preload {
  private static final int PAGE_BYTES = 64 << 10;

  private final Activations<?> among;
  private final Shard shard;
  private final Preloader preloader;

  /** Counted as their last use, so that preloaded actors are the first to be evicted. */
  private final long openedAtS;

  private byte[] from;
  private long pagesEarned;
  private boolean finished;

  Preload(Activations<?> among, Preloader preloader) {
    this.among = among;
    this.shard = among.shard();
    this.preloader = preloader;
    openedAtS = shard.clockS();
    from = Keys.images(among.role());
    finished = shard.epoch() == 1;
  }

  void coldCall() {
    if (!finished && pagesEarned++ == 0) {
      preloader.add(this);
    }
  }

  boolean cancelled() {
    finished |= shard.closed() || !preloader.hasRoom();
    return finished;
  }

  void readPage(Runnable done) {
    long evictions = among.evictions();
    shard.scan(
        from,
        Keys.beyond(Keys.images(among.role())),
        PAGE_BYTES,
        page -> {
          // An actor that changed since the scan began is still in memory, unless one was evicted.
          if (among.evictions() == evictions) {
            page.entries().forEach(this::keep);
          } else {
            shard.site().stats().add(Stats.Event.PRELOAD_OUTDATED);
          }
          finished = !page.more();
          if (!finished) {
            from = Keys.after(page.entries().getLast().key());
            if (--pagesEarned > 0) {
              preloader.add(this);
            }
          }
          done.run();
        });
  }

  private void keep(Store.Entry entry) {
    ActorId actor = Keys.actorOf(entry.key());
    if (!among.inMemory(actor)) {
      shard.site().stats().add(Stats.Event.ACTOR_PRELOADED);
      among.preloaded(actor, Image.load(entry.value()), openedAtS);
    }
  }
}
