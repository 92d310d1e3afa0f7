package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Location;
import dev.tern.core.link.ConfirmedKey;
import dev.tern.core.shard.BloomFilter;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardFlags;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.ClientOutcomes;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The chosen keys that other regions have had confirmed, for all of one shard's copies. A caller
 * may repeat such a key here. The update is then journaled, so that the sequencer gives it the
 * first verdict, but no view applies it to a prefix that has it already.
 *
 * <p>The keys come with the state that contains them, and are saved no later than it is.
 */
public final class ConfirmedKeys {
  /** What a view makes of a repeat. Only the sequencer has its result. */
  static final Answer NOT_RUN_AGAIN = new Answer.Confirmed(0, null);

  /** For so long the sequencer surely takes a key for a repeat. */
  private static final long KEPT_MS = 1000L * ClientOutcomes.KEPT_S;

  private static final int PAGE_KEYS = 1024;
  private static final int PAGE_OPEN_MS = 60_000;
  private static final int SCAN_BYTES = 1 << 20;
  private static final int HEAP_BYTES_A_KEY = 72;

  /** The keys take one part in this many of the room for filters, which come first. */
  private static final int BUDGET_PARTS = 8;

  private record Known(long version, long confirmedAtWallS) {}

  private record Page(byte[] storeKey, long beganMs, LongArrayList hashes) {}

  private final Shard shard;
  private final BudgetShare memory;

  /** Guarded by this, since a rebase may read it beside the loop. */
  private final Long2ObjectOpenHashMap<Known> byHash = new Long2ObjectOpenHashMap<>(0);

  /** Oldest first. */
  private final ArrayDeque<Page> pages = new ArrayDeque<>(0);

  private final List<Runnable> awaitingLoad = new ArrayList<>(0);
  private boolean loaded;
  private boolean expiring;

  /** For a shard that has just been opened. */
  public ConfirmedKeys(Shard shard) {
    this.shard = shard;
    this.memory = new BudgetShare(shard.host().budgets().keyFilters());
    this.loaded = !shard.flags().has(ShardFlags.Flag.CONFIRMED_KEYS);
    if (!loaded) {
      load(StoreKeys.confirmedKeys(0));
    }
  }

  /** Adds to the open batch those of a sequencer's keys that are news. */
  public void add(ActorId actor, Location sequencer, List<ConfirmedKey> keys) {
    if (keys.isEmpty()) {
      return;
    }
    long salt = saltOf(actor, sequencer);
    long nowS = shard.host().regionClock().nowMs() / 1000;
    for (List<ConfirmedKey> left = keys; !left.isEmpty(); ) {
      Page page = openPage();
      int count = Math.min(left.size(), PAGE_KEYS - page.hashes().size());
      Output added = new Output();
      for (ConfirmedKey key : left.subList(0, count)) {
        Known known = new Known(key.version(), Math.max(0, nowS - key.ageS()));
        if (note(page, key.hash() ^ salt, known)) {
          added.writeLong(key.hash() ^ salt).writeVarLong(known.version());
          added.writeVarLong(known.confirmedAtWallS());
        }
      }
      if (added.size() > 0) {
        shard.flags().raise(ShardFlags.Flag.CONFIRMED_KEYS);
        shard.write(Commit.Operation.APPEND, page.storeKey(), added.array(), added.size());
      }
      left = left.subList(count, left.size());
    }
    makeRoom();
  }

  /** Tells the updates that a prefix of this version has already. Any thread may use the result. */
  Predicate<RecordedUpdate> repeatsIn(ActorId actor, Location sequencer, long version) {
    return update -> update.id().chosen() && isRepeat(update, saltOf(actor, sequencer), version);
  }

  /** Until then, no copy is loaded and no stand-in takes a chosen key. */
  boolean loaded() {
    return loaded;
  }

  void whenLoaded(Runnable then) {
    if (loaded) {
      then.run();
    } else {
      awaitingLoad.add(then);
    }
  }

  /** Gives back its memory, because the epoch has ended. */
  public void discard() {
    memory.end();
  }

  private synchronized boolean isRepeat(RecordedUpdate update, long salt, long version) {
    return byHash.get(ConfirmedKey.hashOf(update.id()) ^ salt) instanceof Known it
        && it.version() <= version
        && update.wallMs() < 1000 * it.confirmedAtWallS() + KEPT_MS;
  }

  /** Returns whether it is news. A key that has been forgotten may be confirmed again. */
  private synchronized boolean note(Page page, long hash, Known known) {
    if (byHash.get(hash) instanceof Known before && before.version() >= known.version()) {
      return false;
    }
    byHash.put(hash, known);
    page.hashes().add(hash);
    memory.take(HEAP_BYTES_A_KEY);
    return true;
  }

  private synchronized void dropOldest() {
    Page page = pages.removeFirst();
    page.hashes().forEach(byHash::remove);
    memory.take(-(long) HEAP_BYTES_A_KEY * page.hashes().size());
    shard.deleteLater(page.storeKey());
  }

  private Page openPage() {
    long nowMs = shard.host().loop().millis();
    if (!(pages.peekLast() instanceof Page last)
        || last.hashes().size() >= PAGE_KEYS
        || nowMs - last.beganMs() >= PAGE_OPEN_MS) {
      pages.add(new Page(StoreKeys.confirmedKeys(shard.nextTicket()), nowMs, new LongArrayList()));
      expireLater();
    }
    return pages.getLast();
  }

  /** A shard that is within its share keeps its keys, however many a busy one has. */
  private void makeRoom() {
    ByteBudget budget = shard.host().budgets().keyFilters();
    long mostBytes = budget.mostBytes() / BUDGET_PARTS;
    while (pages.size() > 1
        && budget.usedBytes() > mostBytes
        && memory.takenBytes() > mostBytes / Limits.SHARDS) {
      dropOldest();
    }
  }

  private void expireLater() {
    if (!expiring && !pages.isEmpty()) {
      expiring = true;
      shard.schedule(PAGE_OPEN_MS, this::expire);
    }
  }

  private void expire() {
    expiring = false;
    long sinceMs = shard.host().loop().millis() - KEPT_MS - PAGE_OPEN_MS;
    while (pages.peekFirst() instanceof Page oldest
        && oldest.beganMs() < sinceMs
        && inTouchSince(sinceMs)) {
      dropOldest();
    }
    if (pages.isEmpty() && loaded) {
      shard.flags().lower(ShardFlags.Flag.CONFIRMED_KEYS);
    }
    trim();
    expireLater();
  }

  private synchronized void trim() {
    byHash.trim(2 * byHash.size());
  }

  /** Otherwise a repeat may still wait in a journal. */
  private boolean inTouchSince(long sinceMs) {
    Cluster cluster = shard.host().cluster();
    return shard.host().links().others().stream()
        .allMatch(
            it ->
                shard.reaches(it.id())
                    && cluster.outageEndedAtMs(it.id(), shard.number()) < sinceMs);
  }

  private void load(byte[] from) {
    shard.scan(from, StoreKeys.confirmedKeys(Long.MAX_VALUE), SCAN_BYTES, this::restore);
  }

  private void restore(Store.Page found) {
    for (Store.Entry entry : found.entries()) {
      Page page = new Page(entry.key(), shard.host().loop().millis(), new LongArrayList());
      pages.add(page);
      for (Input in = new Input(entry.value()); in.remaining() > 0; ) {
        note(page, in.readLong(), new Known(in.readVarLong(), in.readVarLong()));
      }
    }
    makeRoom();
    if (found.more()) {
      load(StoreKeys.after(found.entries().getLast().key()));
      return;
    }
    loaded = true;
    expireLater();
    awaitingLoad.forEach(Runnable::run);
    awaitingLoad.clear();
  }

  /** A restored sequencer uses its versions again, and has forgotten its keys. */
  private static long saltOf(ActorId actor, Location sequencer) {
    return HashCommon.mix(BloomFilter.hash(actor.bytes()) + sequencer.era());
  }
}
