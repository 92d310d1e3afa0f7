package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Which actors a shard has stored a copy of, so that it can tell a new one while its store is away.
 *
 * <p>A hash of each is written with the copy's first save, where the scan that opens the shard
 * finds it. A stored list is whole. If there is none, the copies themselves are read, slowly.
 */
public final class StoredCopies {
  private static final int PAGE_HASHES = 256;

  /** It bounds what a failover must read. A list of this length is taken to hold every actor. */
  private static final int MOST_HASHES = 64 * PAGE_HASHES;

  private static final int SCAN_BYTES = 128 << 10;
  private static final int SCAN_EVERY_MS = 2000;

  private final Shard shard;
  private final BudgetShare memory;
  private final IntArrayList hashes = new IntArrayList();
  private int stored;
  private boolean whole;

  StoredCopies(Shard shard) {
    this.shard = shard;
    this.memory = new BudgetShare(shard.host().budgets().keyFilters());
  }

  /** Takes up a stored entry, and returns whether it is a page of the list. */
  boolean restore(Store.Entry entry) {
    if (!StoreKeys.isCopyList(entry.key())) {
      return false;
    }
    for (Input in = new Input(entry.value()); in.remaining() > 0; stored++) {
      hashes.add(in.readInt());
    }
    return true;
  }

  /** Call this once the shard is open, and {@link #discard} at its end. */
  public void start() {
    memory.take((long) Integer.BYTES * stored);
    whole = stored > 0 || shard.epoch() == 1;
    if (!whole) {
      scanLater(StoreKeys.images(StoreKeys.Role.COPY));
    }
  }

  public void discard() {
    memory.end();
  }

  /** Notes that the open batch has a copy's first save. */
  public void add(ActorId actor) {
    if (hashes.size() < MOST_HASHES) {
      hashes.add(hash(actor));
      memory.take(Integer.BYTES);
      save();
    }
  }

  boolean any() {
    return !hashes.isEmpty();
  }

  public boolean surelyLacks(ActorId actor) {
    return whole && hashes.size() < MOST_HASHES && !hashes.contains(hash(actor));
  }

  /** The shards of a failover take turns. */
  private void scanLater(byte[] from) {
    byte[] to = StoreKeys.beyond(StoreKeys.images(StoreKeys.Role.COPY));
    shard.schedule(
        SCAN_EVERY_MS + shard.number(), () -> shard.scan(from, to, SCAN_BYTES, this::scanned));
  }

  private void scanned(Store.Page page) {
    page.entries().forEach(entry -> add(StoreKeys.actorOf(entry.key())));
    if (page.more() && hashes.size() < MOST_HASHES) {
      scanLater(StoreKeys.after(page.entries().getLast().key()));
    } else {
      whole = true;
      save();
    }
  }

  private void save() {
    while (whole && stored < hashes.size()) {
      int page = stored / PAGE_HASHES;
      Output added = new Output(Integer.BYTES);
      for (; stored < hashes.size() && stored / PAGE_HASHES == page; stored++) {
        added.writeInt(hashes.getInt(stored));
      }
      shard.write(Commit.Operation.APPEND, StoreKeys.copyList(page), added.array(), added.size());
    }
  }

  private static int hash(ActorId actor) {
    return (int) (BloomFilter.hash(actor.bytes()) >>> Integer.SIZE);
  }
}
