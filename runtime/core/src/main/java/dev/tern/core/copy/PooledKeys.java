package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Pooling;
import dev.tern.core.activation.Activation;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A copy's {@link KeyPage}s. A key is listed in the commit that journals its update, and is deleted
 * no sooner than its verdict. It takes no memory in between, unless somebody asks for its page.
 */
final class PooledKeys {
  static final Answer TOO_MANY_READS =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "the region's store must say whether this key has been used, and is behind with such questions; try again shortly");

  static final Answer POOLED_MEANWHILE =
      new Answer.InDoubt("an earlier call under this key has only just arrived; ask again");

  private static final int MOST_READS = 64;

  /** By then the calls that wait for a read have run out of time. */
  private static final int OVERDUE_MS = 2500;

  /** A gateway's players come back together, and ask for the same few pages. */
  private static final int KEPT_MS = 2000;

  private static final int MOST_KEPT = 16;

  private static final int SWEPT_BYTES = 256 << 10;

  /** One page. Once known it stays current, until all who opened it have closed it. */
  final class Lookup {
    private final Pooling.Page name;
    private final KeyPage page;
    private final long askedMs = shard.host().loop().millis();
    private final List<Runnable> waiting = new ArrayList<>(1);
    private boolean known;
    private int users;

    private Lookup(Pooling.Page name) {
      this.name = name;
      this.page = new KeyPage(name);
    }

    boolean known() {
      return known;
    }

    void whenKnown(Runnable then) {
      if (known) {
        then.run();
      } else {
        waiting.add(then);
      }
    }

    KeyPage.@Nullable Entry find(CallId key) {
      KeyPage.Entry entry = page.find(key);
      shard.host().stats().add(HostStats.Event.POOLED_KEY_FOUND, entry == null ? 0 : 1);
      return entry;
    }

    void close() {
      if (--users == 0) {
        lookups.remove(name);
      }
    }

    /** A read sees only what is confirmed, so it waits for all that has been listed. */
    private void read() {
      shard.host().stats().add(HostStats.Event.KEY_PAGE_READ);
      users++;
      reads++;
      Consumer<Optional<byte[]>> then = activation.pinned(this::take);
      shard.afterCommit(() -> shard.read(StoreKeys.keyPage(id, name), then));
    }

    private void take(Optional<byte[]> row) {
      row.ifPresent(page::read);
      known = true;
      reads--;
      waiting.forEach(Runnable::run);
      waiting.clear();
      if (lookups.size() <= MOST_KEPT) {
        shard.schedule(KEPT_MS, this::close);
      } else {
        close();
      }
    }
  }

  private final Shard shard;
  private final ActorId id;
  private final Activation activation;
  private final VerdictArchiveSweep sweeps;
  private final Runnable emptied;

  /** What the open batch adds to each page. */
  private final Map<Pooling.Page, KeyPage> parts = new LinkedHashMap<>(0);

  private final Map<Pooling.Page, Lookup> lookups = new LinkedHashMap<>(0);
  private int reads;

  /** {@code emptied} hears that a sweep has left none of a pool's pages, so that it may close. */
  PooledKeys(
      Shard shard,
      ActorId id,
      Activation activation,
      VerdictArchiveSweep sweeps,
      Runnable emptied) {
    this.shard = shard;
    this.id = id;
    this.activation = activation;
    this.sweeps = sweeps;
    this.emptied = emptied;
  }

  /** Lists the key of an update that is joining the journal's open batch. */
  void add(KeyPage.Entry entry, PoolTerms pool) {
    if (parts.isEmpty()) {
      shard.beforeCommit(activation.pinned(this::writeParts));
    }
    Pooling.Page name = entry.page();
    parts.computeIfAbsent(name, KeyPage::new).add(entry);
    if (!lookups.isEmpty() && lookups.get(name) instanceof Lookup lookup) {
      lookup.page.add(entry);
    }
    pool.addedFromS = Math.min(pool.addedFromS, entry.second());
  }

  /**
   * Starts to find a page. Null if that would wait behind too many reads, or overdue ones.
   *
   * @param mayExist false if the pool is known to have no pages
   */
  @Nullable Lookup open(Pooling.Page name, boolean mayExist) {
    Lookup lookup = lookups.get(name);
    if (mayExist && (lookup == null || !lookup.known) && isBehind(lookup == null)) {
      return null;
    }
    if (lookup == null) {
      lookup = new Lookup(name);
      lookups.put(name, lookup);
      lookup.known = !mayExist;
      if (mayExist) {
        lookup.read();
      }
    }
    lookup.users++;
    return lookup;
  }

  /** Deletes the pages whose verdicts are forgotten by the header that is in the open batch. */
  void sweep(ClientVerdicts account, PoolTerms pool, boolean closing) {
    if (pool.mayHavePages
        && pool.addedFromS == PoolTerms.NOT_SWEEPING
        && (closing || account.forgottenBelow() > pool.sweptBelow)) {
      pool.sweptBelow = account.forgottenBelow();
      sweepOn(account.client, pool);
    }
  }

  private void sweepOn(long client, PoolTerms pool) {
    pool.addedFromS = Long.MAX_VALUE;
    byte[] first = StoreKeys.keyPage(id, new Pooling.Page(client, 0));
    byte[] beyond = StoreKeys.keyPage(id, new Pooling.Page(client, Long.MAX_VALUE));
    Consumer<Store.Page> then = activation.pinned(rows -> deleteExpired(client, pool, rows));
    shard.afterCommit(() -> shard.scanInTurn(first, beyond, SWEPT_BYTES, then));
  }

  /** Pages are in the order of time, so those behind one that must stay are seldom older. */
  private void deleteExpired(long client, PoolTerms pool, Store.Page rows) {
    long addedFromS = pool.addedFromS;
    pool.addedFromS = PoolTerms.NOT_SWEEPING;
    for (Store.Entry row : rows.entries()) {
      Pooling.Page name = Objects.requireNonNull(StoreKeys.keyPageOf(row.key()));
      KeyPage page = new KeyPage(name).read(row.value());
      // A sealed shard keeps everything, so that its heir can tell what it would have known.
      if (shard.sealed()
          || name.second() >= addedFromS
          || page.highestNumber() >= pool.sweptBelow
          || !shard.forgotten().tryForget(page.bornMs())) {
        return;
      }
      shard.host().stats().add(HostStats.Event.KEY_PAGE_DELETED);
      shard.delete(row.key());
    }
    if (rows.more()) {
      sweepOn(client, pool);
    } else if (addedFromS == Long.MAX_VALUE) {
      pool.mayHavePages = false;
      emptied.run();
    }
  }

  private boolean isBehind(boolean readsAnother) {
    if (reads == 0 || (readsAnother && reads >= MOST_READS)) {
      return reads > 0;
    }
    long overdueMs = shard.host().loop().millis() - OVERDUE_MS;
    return lookups.values().stream().anyMatch(it -> !it.known && it.askedMs < overdueMs);
  }

  private void writeParts() {
    sweeps.notePages();
    parts.forEach(
        (name, part) -> {
          Output row = part.write(shard.host().scratch().truncate(0));
          shard.write(
              Commit.Operation.APPEND, StoreKeys.keyPage(id, name), row.array(), row.size());
        });
    parts.clear();
  }
}
