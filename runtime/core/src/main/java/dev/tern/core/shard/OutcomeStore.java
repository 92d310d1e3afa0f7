package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.Check;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's outcomes that no client will acknowledge: those of named calls, and rejections that a
 * receipt may ask about. They live in the store. A filter spares a new id the read.
 */
public final class OutcomeStore {
  private static final int SWEEP_EVERY_MS = 10 * 60_000;
  private static final int SWEEP_PAGE_BYTES = 64 << 10;

  /** Shards that were opened together sweep this far apart, within five seconds. */
  private static final long STAGGER_MS = 20;

  /**
   * A sweep that no call waits for takes up to about this long. Deleting a key costs about as much
   * as a call, so many keys must go at the rate at which they came.
   */
  private static final long SWEEP_SPREAD_MS = 9 * 60_000;

  private static final long LONGEST_PAUSE_MS = 5000;

  private final Shard shard;
  private final TradeRows trades;
  private final Map<Name, StoredOutcome> unconfirmed = new HashMap<>();
  private final Map<Name, Lookup> lookups = new HashMap<>();
  private final UnreleasedOutcomes unreleased = new UnreleasedOutcomes();

  private final AwaitedUpdates awaited;

  /** Null until the first sweep of the epoch has ended. */
  private @Nullable KeyFilter filter;

  private @Nullable Sweep sweep;
  private boolean sweeping;
  private long openedAtMs;

  /** The first sweep may begin before anybody can say what is still needed. */
  private BiPredicate<byte[], StoredOutcome> held = (_, _) -> true;

  /** Those that the last sweep left, and those kept since. One that is kept again counts again. */
  private long storedKeys;

  OutcomeStore(Shard shard) {
    this.shard = shard;
    this.trades = new TradeRows(shard);
    this.awaited = new AwaitedUpdates(shard);
  }

  public AwaitedUpdates awaited() {
    return awaited;
  }

  /** For how long no other epoch can have kept a memory. */
  public long openForMs() {
    return shard.host().loop().millis() - openedAtMs;
  }

  void open(boolean anyStored) {
    openedAtMs = shard.host().loop().millis();
    if (anyStored) {
      trades.keepSweeping();
      sweeping = true;
      new Sweep().start();
    } else {
      filter = newFilter();
    }
  }

  /** Sets what a sweep asks before it deletes a memory whose term has ended. */
  public void holdIf(BiPredicate<byte[], StoredOutcome> stillNeeded) {
    held = stillNeeded;
  }

  /** Finds a memory, at once if that needs no read. What it finds may be unconfirmed. */
  public void recall(byte[] key, Consumer<@Nullable StoredOutcome> then) {
    recall(key, false, then);
  }

  /** The same, with {@code unheardOf} as for {@link #lookUp(byte[], boolean)}. */
  public void recall(byte[] key, boolean unheardOf, Consumer<@Nullable StoredOutcome> then) {
    Lookup lookup = lookUp(key, unheardOf);
    lookup.whenKnown(
        () -> {
          // One waiter may keep a memory that the next must see, so the lookup stays open
          // meanwhile.
          then.accept(lookup.memory());
          lookup.close();
        });
  }

  /** Starts to find a memory, for use now or later. The caller must close the lookup. */
  public Lookup lookUp(byte[] key) {
    return lookUp(key, false);
  }

  /** The same. {@code unheardOf} says that no earlier epoch can have kept the key. */
  public Lookup lookUp(byte[] key, boolean unheardOf) {
    Name name = new Name(key);
    Lookup lookup = lookups.get(name);
    if (lookup == null) {
      lookup = new Lookup(name);
      lookups.put(name, lookup);
      lookup.memory = unconfirmed.get(name);
      lookup.known = lookup.memory != null || surelyUnstored(key, unheardOf);
      if (!lookup.known) {
        shard.host().stats().add(HostStats.Event.OUTCOME_READ);
        shard.read(key, lookup::read);
      }
    }
    lookup.users++;
    return lookup;
  }

  /** Whether a lookup would find nothing, as far as that is known without a read. */
  public boolean surelyAbsent(byte[] key, boolean unheardOf) {
    return !shard.meta().forgottenDays().include(key) && surelyUnstored(key, unheardOf);
  }

  /** Before there is a filter, the first sweep answers for the keys that it has passed or seen. */
  private boolean surelyUnstored(byte[] key, boolean unheardOf) {
    if (filter != null) {
      return !filter.mayContain(key);
    }
    boolean absent =
        sweep != null && (unheardOf || sweep.passed(key)) && !sweep.survivors.mayContain(key);
    shard.host().stats().add(HostStats.Event.OUTCOME_READ_SPARED_BY_SWEEP, absent ? 1 : 0);
    return absent;
  }

  /** Adds a memory to the open batch. */
  public void keep(byte[] key, int method, Answer answer) {
    keep(key, new StoredOutcome(shard.clockS(), method, answer));
  }

  /** The same, for a memory whose term may have begun earlier, or that has an era. */
  public void keep(byte[] key, StoredOutcome memory) {
    if (StoreKeys.isTrade(key)) {
      trades.keep(key, memory);
      return;
    }
    Name name = new Name(key);
    unreleased.written(key, memory);
    shard.meta().markHasMemories();
    shard.put(key, memory.toBytes());
    unconfirmed.put(name, memory);
    shard.afterCommit(() -> unconfirmed.remove(name, memory));
    if (lookups.get(name) instanceof Lookup lookup) {
      lookup.memory = memory;
    }
    if (filter != null) {
      filter.add(key);
    }
    if (sweep != null) {
      sweep.spare(name, memory);
    }
    if (!sweeping) {
      sweeping = true;
      scheduleSweep(0);
    }
    storedKeys++;
  }

  /** Deletes a memory that will not be recalled again. */
  public void delete(byte[] key) {
    unreleased.forget(key);
    shard.delete(key);
  }

  /** Starts the usual term of what was kept for a task, which will not ask for it again. */
  public void release(byte[] key) {
    if (unreleased.find(key) instanceof StoredOutcome known) {
      release(key, known);
    } else {
      recall(key, it -> release(key, it));
    }
  }

  private void release(byte[] key, @Nullable StoredOutcome it) {
    if (it != null && it.term() != StoredOutcome.Term.USUAL && !shard.batchFull()) {
      shard.host().stats().add(HostStats.Event.OUTCOME_RELEASED);
      // Each run of the task dated its attempts anew, and all have left by now.
      long bornMs = Math.max(it.bornMs(), shard.forgotten().dateMs());
      keep(
          key,
          new StoredOutcome(shard.clockS(), it.method(), it.answer(), it.era()).bornAt(bornMs));
    }
  }

  private void scheduleSweep(long sinceLastBeganMs) {
    long restMs = Math.max(0, SWEEP_EVERY_MS - sinceLastBeganMs);
    shard.schedule(restMs + shard.number() % 256 * STAGGER_MS, () -> new Sweep().start());
  }

  /**
   * Keeps memories from another region, each for the rest of its term. A tentative one could never
   * be decided here, and if it came late would replace its verdict. What is known of a region as a
   * whole is already dated on this shard's clock, so that no repeat renews it.
   */
  public void inherit(List<Store.Entry> entries) {
    for (Store.Entry entry : entries) {
      if (ExpiryTerms.areIn(entry)) {
        continue;
      }
      if (StoreKeys.isErasure(entry.key())) {
        keepErasure(entry.key(), entry.value());
        continue;
      }
      if (ExpiredTaskDays.areIn(entry)) {
        shard.forgotten().inherit(entry);
        continue;
      }
      StoredOutcome memory = StoredOutcome.read(entry.value());
      if (!(memory.answer() instanceof Answer.Tentative)) {
        long keptAtS = StoreKeys.isMemoryOfRegion(entry.key()) ? memory.keptAtS() : Long.MAX_VALUE;
        keep(entry.key(), memory.arrivingAt(Math.min(keptAtS, shard.clockS())));
      }
    }
  }

  /** Adds the record of an erasure to the open batch. It never expires. */
  public void keepErasure(byte[] key, byte[] record) {
    shard.put(key, record);
    shard.flags().raise(ShardFlags.Flag.ERASURES);
  }

  /** Gives back what the filters hold, because the epoch has ended. */
  void discard() {
    if (filter != null) {
      filter.discard();
    }
    if (sweep != null) {
      sweep.survivors.discard();
    }
  }

  private KeyFilter newFilter() {
    HostContext host = shard.host();
    // Fewer on a host of under a megabyte, so that the simulator's filters grow too.
    int firstKeys = Math.clamp(host.resting().limitBytes() >> 7, 4, 4096);
    return new KeyFilter(host.budgets().keyFilters(), host.stats(), firstKeys);
  }

  /** A key that compares by content. */
  private record Name(byte[] key) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Name that && Arrays.equals(key, that.key);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(key);
    }
  }

  /** One key's memory. Once known it stays current, for as long as the lookup is open. */
  public final class Lookup {
    private final Name name;
    private final List<Runnable> waiting = new ArrayList<>();
    private @Nullable StoredOutcome memory;
    private boolean known;
    private int users;

    private Lookup(Name name) {
      this.name = name;
    }

    public boolean known() {
      return known;
    }

    /** Null if there is none, and none can have been forgotten while a task awaited it. */
    public @Nullable StoredOutcome memory() {
      Check.that(known, "an outcome was used before it had been read");
      return memory == null && shard.meta().forgottenDays().include(name.key())
          ? new StoredOutcome(
              shard.clockS(), 0, ExpiredTaskDays.DOUBT, 0, StoredOutcome.Term.AWAITED)
          : memory;
    }

    public void whenKnown(Runnable then) {
      if (known) {
        then.run();
      } else {
        waiting.add(then);
      }
    }

    public void close() {
      if (--users == 0) {
        lookups.remove(name);
      }
    }

    private void read(Optional<byte[]> stored) {
      // What was kept since the read began is newer.
      memory = memory != null ? memory : stored.map(StoredOutcome::read).orElse(null);
      known = true;
      waiting.forEach(Runnable::run);
      waiting.clear();
    }
  }

  /** One pass that deletes what has expired and builds a filter of the rest. */
  private final class Sweep {
    private final KeyFilter survivors = newFilter();

    /** Keys whose stored value may be newer than the page being read shows. */
    private final Set<Name> spared = new HashSet<>();

    private final OutcomeHolds holds = new OutcomeHolds();
    private final long keysBefore = storedKeys;
    private final long beganMs = shard.host().loop().millis();

    /** Every stored key below this one is among the survivors. */
    private byte[] next = StoreKeys.memories();

    boolean passed(byte[] key) {
      return Arrays.compareUnsigned(key, next) < 0;
    }

    void start() {
      sweep = this;
      storedKeys = 0;
      survivors.replacing(filter == null ? 0 : filter.sizeBytes());
      if (filter != null) {
        survivors.sizeLike(filter);
      }
      scan(next);
    }

    void spare(Name name, StoredOutcome memory) {
      holds.meet(name.key(), memory, shard.clockS());
      spared.add(name);
      survivors.add(name.key());
    }

    private void scan(byte[] from) {
      spared.clear();
      unconfirmed.forEach(this::spare);
      shard.scan(from, StoreKeys.beyond(StoreKeys.memories()), SWEEP_PAGE_BYTES, this::sift);
    }

    private void sift(Store.Page page) {
      for (Store.Entry entry : page.entries()) {
        StoredOutcome memory = StoredOutcome.read(entry.value());
        holds.meet(entry.key(), memory, shard.clockS());
        // A sealed shard keeps everything, so that its heir can tell what it would have known.
        boolean mayChange = !shard.sealed() && !spared.contains(new Name(entry.key()));
        if (mayChange
            && memory.expired(shard.clockS())
            && !holds.hold(entry.key())
            && !held.test(entry.key(), memory)
            && shard.forgotten().tryForget(memory.bornMs())) {
          delete(entry.key());
        } else if (mayChange
            && memory.abandoned(shard.clockS())
            && ExpiredTaskDays.mayInclude(entry.key(), shard.host().regionClock().nowMs())) {
          shard.meta().forget(ExpiredTaskDays.NONE.withDayOf(entry.key()));
          delete(entry.key());
        } else if (mayChange && memory.uncollected(shard.clockS())) {
          keep(entry.key(), memory.stub());
        } else {
          survivors.add(entry.key());
          storedKeys++;
        }
      }
      if (page.more()) {
        next = StoreKeys.after(page.entries().getLast().key());
        int keysOfPage = page.entries().size();
        shard.afterCommit(() -> scanOnAfter(keysOfPage));
        return;
      }
      if (filter != null) {
        filter.discard();
      }
      survivors.replacing(0);
      filter = survivors;
      sweep = null;
      sweeping = !survivors.isEmpty();
      if (sweeping) {
        scheduleSweep(shard.host().loop().millis() - beganMs);
      }
    }

    /** Until the first sweep ends new keys cost a read, so that one does not pause. */
    private void scanOnAfter(int keysOfPage) {
      if (filter == null) {
        scan(next);
      } else {
        // A shard that has grown hot since the sweep began must not outrun it.
        long pauseMs = SWEEP_SPREAD_MS * keysOfPage / Math.max(1, Math.max(keysBefore, storedKeys));
        shard.host().stats().add(HostStats.Event.SWEEP_PAUSED);
        shard.schedule(Math.min(pauseMs, LONGEST_PAUSE_MS), () -> scan(next));
      }
    }
  }
}
