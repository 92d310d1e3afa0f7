package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.call.CallDates;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.cluster.DateLeaps;
import dev.tern.core.directory.Location;
import dev.tern.core.link.ConfirmedKey;
import dev.tern.core.link.ShardMessage.AskKeys;
import dev.tern.core.link.ShardMessage.EarlierKeys;
import dev.tern.core.shard.BloomFilter;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardFlags;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.ClientOutcomes;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The chosen keys that other regions have had confirmed, for all of one shard's copies. A caller
 * may repeat such a key here. The update is then journaled, so that the sequencer gives it the
 * first verdict, but no view applies it to a prefix that has it already.
 *
 * <p>The keys come with the state that contains them, and are saved no later than it is. A view
 * runs a chosen key only if it is sure that its prefix lacks it. So no key is missing without a
 * trace: those that were not sent are among the {@link KeyGaps}, those that had no room among the
 * {@link EvictedKeys}, and only a call whose date is old can repeat one that has expired.
 */
public final class ConfirmedKeys {
  /** What a view makes of a repeat. Only the sequencer has its result. */
  static final Answer NOT_RUN_AGAIN = new Answer.Confirmed(0, null);

  static final Answer.Refused KEYS_MISSING =
      new Answer.Refused(
          Answer.Cause.REGION_UNREACHABLE,
          "this region has yet to be told which idempotency keys the actor has had; try again shortly");

  private static final Answer MAY_BE_EVICTED =
      new Answer.Refused(
          Answer.Cause.REGION_UNREACHABLE,
          "this idempotency key may have been used through another region, and this one had no room to keep it; try again shortly, or there");

  /** For so long the sequencer surely takes a key for a repeat. */
  private static final long KEPT_MS = 1000L * ClientOutcomes.KEPT_S;

  /** A repeat's date is at most so much later than the first call's. */
  private static final long DATED_WITHIN_MS = DateLeaps.KEY_LASTS_MS + DateLeaps.SLACK_MS;

  private static final int PAGE_KEYS = 1024;
  private static final int PAGE_OPEN_MS = 60_000;
  private static final int SCAN_BYTES = 1 << 20;
  private static final int HEAP_BYTES_A_KEY = 72;

  /** The keys take one part in this many of the room for filters, which come first. */
  private static final int BUDGET_PARTS = 8;

  /** What is known of the keys in one prefix. Any thread may use it. */
  interface OfPrefix {
    /**
     * Null if a view may run the update, {@link #NOT_RUN_AGAIN} if the prefix has it, and otherwise
     * why that cannot be told.
     */
    @Nullable Answer insteadOfRunning(RecordedUpdate update);
  }

  private record Known(long version, long confirmedAtWallS, Page page) {}

  private record Page(byte[] storeKey, long beganMs, LongArrayList hashes) {}

  private final Shard shard;
  private final BudgetShare memory;
  private final KeyGaps gaps;
  private final EvictedKeys evicted;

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
    this.gaps = new KeyGaps(shard);
    this.evicted = new EvictedKeys(shard);
    this.loaded = !shard.flags().has(ShardFlags.Flag.CONFIRMED_KEYS);
    if (!loaded) {
      load(StoreKeys.confirmedKeys(0));
    }
  }

  /** Adds to the open batch those of a sequencer's keys that are news. */
  public void add(ActorId actor, int era, List<ConfirmedKey> keys) {
    if (keys.isEmpty()) {
      return;
    }
    long salt = saltOf(actor, era);
    long nowS = shard.host().regionClock().nowMs() / 1000;
    for (List<ConfirmedKey> left = keys; !left.isEmpty(); ) {
      Page page = openPage();
      int count = Math.min(left.size(), PAGE_KEYS - page.hashes().size());
      Output added = new Output();
      for (ConfirmedKey key : left.subList(0, count)) {
        Known known = new Known(key.version(), Math.max(0, nowS - key.ageS()), page);
        if (note(key.hash() ^ salt, known)) {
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

  /**
   * Says that a copy is taking a state without all the keys of these versions, if there are any.
   */
  void lack(ActorId actor, Location sequencer, long afterVersion, long throughVersion) {
    if (throughVersion > afterVersion && hasOtherRegions()) {
      gaps.add(actor, sequencer.era(), afterVersion, throughVersion);
      expireLater();
    }
  }

  public void take(EarlierKeys answer) {
    if (!shard.batchFull()) {
      add(answer.actor(), answer.era(), answer.keys());
      gaps.filled(answer);
    }
  }

  boolean anyGaps() {
    return !gaps.isEmpty();
  }

  /** Whether the prefix of this version may have a key that the shard has not been told. */
  boolean hasGap(ActorId actor, int era, long version) {
    return gaps.anyIn(actor, era, version);
  }

  OfPrefix of(ActorId actor, Location sequencer, long version) {
    int era = sequencer.era();
    boolean hasGap = gaps.anyIn(actor, era, version);
    boolean mayHaveKeys = version > 0 && hasOtherRegions();
    DateLeaps leaps = shard.meta().leaps();
    return update ->
        mayHaveKeys && update.id().chosen()
            ? judge(update, saltOf(actor, era), version, hasGap, leaps)
            : null;
  }

  /** Fetches an evicted key for which an update was refused, so that its retry is recognized. */
  void askIfEvicted(Answer outcome, ActorId actor, int era, RecordedUpdate update) {
    if (outcome.equals(MAY_BE_EVICTED)) {
      SequencerReadClient.sendToAll(
          shard, new AskKeys(actor, era, 0, 0, Long.MAX_VALUE, StoredState.NO_BYTES, update.id()));
    }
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
    evicted.discard();
  }

  private synchronized @Nullable Answer judge(
      RecordedUpdate update, long salt, long version, boolean hasGap, DateLeaps leaps) {
    long hash = ConfirmedKey.hashOf(update.id()) ^ salt;
    LongPredicate holds = confirmedAtS -> mayRepeat(update, leaps.shiftedMs(1000 * confirmedAtS));
    if (byHash.get(hash) instanceof Known it && holds.test(it.confirmedAtWallS())) {
      return it.version() <= version ? NOT_RUN_AGAIN : null;
    }
    if (update.isWithdrawal()) {
      return null;
    }
    if (mayRepeat(update, update.wallMs() - KEPT_MS)) {
      return CallDates.TOO_OLD;
    }
    return hasGap ? KEYS_MISSING : evicted.mayInclude(hash, holds) ? MAY_BE_EVICTED : null;
  }

  /** Whether a key that was confirmed at that time may name the same call as the update does. */
  private static boolean mayRepeat(RecordedUpdate update, long confirmedAtMs) {
    return update.wallMs() < confirmedAtMs + KEPT_MS
        || (update.bornMs() != 0 && update.bornMs() <= confirmedAtMs + DATED_WITHIN_MS);
  }

  private boolean hasOtherRegions() {
    return shard.host().cluster().topology().regions().size() > 1;
  }

  /** Returns whether it is news. A key that has been forgotten may be confirmed again. */
  private synchronized boolean note(long hash, Known known) {
    if (byHash.get(hash) instanceof Known before && before.version() >= known.version()) {
      return false;
    }
    byHash.put(hash, known);
    known.page().hashes().add(hash);
    memory.take(HEAP_BYTES_A_KEY);
    return true;
  }

  private synchronized void dropOldest() {
    Page page = pages.removeFirst();
    forget(page, (_, _) -> {});
    shard.deleteLater(page.storeKey());
  }

  private synchronized void evictOldest() {
    Page page = pages.removeFirst();
    evicted.addPage(page.storeKey(), page.beganMs());
    forget(page, (hash, known) -> evicted.addKey(hash, known.confirmedAtWallS()));
  }

  /** A key that has been confirmed again belongs to a later page. */
  private void forget(Page page, BiConsumer<Long, Known> forgotten) {
    for (long hash : page.hashes()) {
      if (byHash.get(hash) instanceof Known known
          && Arrays.equals(known.page().storeKey(), page.storeKey())) {
        forgotten.accept(hash, byHash.remove(hash));
      }
    }
    memory.take(-(long) HEAP_BYTES_A_KEY * page.hashes().size());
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
      evictOldest();
    }
  }

  private void expireLater() {
    if (!expiring && !isEmpty()) {
      expiring = true;
      shard.schedule(PAGE_OPEN_MS, this::expire);
    }
  }

  private void expire() {
    expiring = false;
    long sinceMs = shard.host().loop().millis() - KEPT_MS - PAGE_OPEN_MS;
    expireBefore(sinceMs);
    if (isEmpty() && loaded) {
      shard.flags().lower(ShardFlags.Flag.CONFIRMED_KEYS);
    }
    expireLater();
  }

  private synchronized void expireBefore(long sinceMs) {
    if (inTouchSince(sinceMs)) {
      while (pages.peekFirst() instanceof Page oldest && oldest.beganMs() < sinceMs) {
        dropOldest();
      }
      evicted.expireBefore(sinceMs);
      gaps.expireBefore(sinceMs);
    }
    evicted.makeRoomBefore(sinceMs);
    byHash.trim(2 * byHash.size());
  }

  private boolean isEmpty() {
    return pages.isEmpty() && evicted.isEmpty() && gaps.isEmpty();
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
    shard.scan(from, StoreKeys.keyGap(shard.ticketBeforeEpoch()), SCAN_BYTES, this::restore);
  }

  private void restore(Store.Page found) {
    for (Store.Entry entry : found.entries()) {
      if (Arrays.compareUnsigned(entry.key(), StoreKeys.keyGap(0)) >= 0) {
        gaps.restore(entry);
        continue;
      }
      Page page = new Page(entry.key(), shard.host().loop().millis(), new LongArrayList());
      pages.add(page);
      for (Input in = new Input(entry.value()); in.remaining() > 0; ) {
        note(in.readLong(), new Known(in.readVarLong(), in.readVarLong(), page));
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
  private static long saltOf(ActorId actor, int era) {
    return HashCommon.mix(BloomFilter.hash(actor.bytes()) + era);
  }
}
