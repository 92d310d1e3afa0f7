package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activation;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.copy.ClientVerdicts.Extent;
import dev.tern.core.copy.UntakenVerdicts.Source;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The verdicts that are too many for a copy's header. Each is written once, to the page of its
 * client and its span of numbers, and takes no memory until somebody asks for it. Results have
 * pages of their own, because they can be deleted sooner than the rest.
 */
final class VerdictArchive {
  private static final int READ_BYTES = 1 << 20;

  /** An excerpt ends with the page that takes it to this many runs. */
  private static final int READ_RUNS = 1024;

  private static final int MOST_DELETED_UNREAD = 4096;

  /** By then the calls that wait for a read have run out of time. */
  private static final int OVERDUE_MS = 2500;

  private static final int FEW_READS = 16;
  private static final int LONGEST_WAIT_MS = 250;

  /** What the archive holds of one client's numbers from {@code start} up to {@code end}. */
  static final class Excerpt {
    final VerdictRuns runs = new VerdictRuns();
    final long start;
    long end;
    private final long client;
    private final long wantedEnd;
    private final long askedMs;
    private final List<Consumer<Excerpt>> waiting = new ArrayList<>(1);
    private int readsLeft;

    private Excerpt(long client, long start, long end, long askedMs) {
      this.askedMs = askedMs;
      this.client = client;
      this.start = start;
      this.end = end;
      this.wantedEnd = end;
    }
  }

  private interface Scanner {
    void scan(byte[] from, byte[] to, int maxBytes, Consumer<Store.Page> then);
  }

  private final Shard shard;
  private final ActorId id;
  private final Activation activation;
  private final Runnable emptied;
  private final List<Excerpt> reading = new ArrayList<>(0);
  private long lastReadMs = Long.MIN_VALUE;

  /**
   * {@code emptied} hears that a sweep has left nothing of an extent, so the header has changed.
   */
  VerdictArchive(Shard shard, ActorId id, Activation activation, Runnable emptied) {
    this.shard = shard;
    this.id = id;
    this.activation = activation;
    this.emptied = emptied;
  }

  static void readPage(byte[] page, VerdictRuns into) {
    for (Input in = new Input(page); in.remaining() > 0; ) {
      into.add(VerdictRun.read(in));
    }
  }

  /** Adds one client's sorted runs to the open batch, which must also get the copy's header. */
  void add(List<VerdictRun> runs) {
    shard.host().stats().add(HostStats.Event.VERDICTS_ARCHIVED, runs.size());
    append(runs, true);
    append(runs, false);
    // A read that began before now will not find these.
    for (Excerpt excerpt : reading) {
      if (excerpt.client == runs.getFirst().first().client()) {
        runs.stream()
            .filter(run -> run.start() >= excerpt.start && run.start() < excerpt.end)
            .forEach(excerpt.runs::add);
      }
    }
  }

  /** Whether some read has taken longer than a call can wait. */
  boolean overdue() {
    return !reading.isEmpty()
        && shard.host().loop().millis() - reading.getFirst().askedMs > OVERDUE_MS;
  }

  /** Whether the store answers, and yet reads have long to wait for their turns. */
  boolean swamped() {
    if (reading.size() < FEW_READS) {
      return false;
    }
    long sinceMs = shard.host().loop().millis() - LONGEST_WAIT_MS;
    return reading.getFirst().askedMs < sinceMs && lastReadMs > sinceMs;
  }

  /** Reads the page of a number, and up to so many in all. The excerpt is good for that turn. */
  void read(ClientVerdicts account, long number, int pages, Consumer<Excerpt> then) {
    long start = VerdictRun.spanOf(number);
    long end = spansAfter(start, pages);
    for (Excerpt excerpt : reading) {
      if (excerpt.client == account.client && excerpt.start == start && excerpt.wantedEnd == end) {
        excerpt.waiting.add(then);
        return;
      }
    }
    shard.host().stats().add(HostStats.Event.ARCHIVE_READ);
    Excerpt excerpt = new Excerpt(account.client, start, end, shard.host().loop().millis());
    excerpt.waiting.add(then);
    reading.add(excerpt);
    for (Extent extent : account.extents()) {
      if (extent.overlaps(start, end)) {
        excerpt.readsLeft++;
        scan(shard::scanInTurn, account, extent, start, end, page -> take(excerpt, page));
      }
    }
  }

  /** Deletes the pages that are obsolete by the header that is in the open batch. */
  void sweep(ClientVerdicts account) {
    for (Extent extent : account.extents()) {
      if (!extent.sweeping && !deleteUnread(account, extent)) {
        sweep(account, extent, account.obsoleteBelow(extent.confirmations));
      }
    }
  }

  /** Returns false if a scan must find the pages, or keep what an absent client has not taken. */
  private boolean deleteUnread(ClientVerdicts account, Extent extent) {
    long obsoleteBelow = account.obsoleteBelow(extent.confirmations);
    long end = obsoleteBelow >= extent.end ? extent.end : VerdictRun.spanOf(obsoleteBelow);
    if (extent.start < extent.denseFrom
        || keepsUntaken(account)
        || end > spansAfter(extent.start, MOST_DELETED_UNREAD)) {
      return false;
    }
    for (; extent.start < end; extent.start = Math.min(end, spansAfter(extent.start, 1))) {
      shard.delete(StoreKeys.archive(id, account.client, extent.confirmations, extent.start));
    }
    return true;
  }

  private void sweep(ClientVerdicts account, Extent extent, long obsoleteBelow) {
    long startBefore = extent.start;
    long endBefore = extent.end;
    boolean whole = obsoleteBelow >= endBefore;
    long wholePagesEnd = VerdictRun.spanOf(Math.min(obsoleteBelow, endBefore));
    extent.sweeping = !extent.isEmpty() && (whole || wholePagesEnd > startBefore);
    if (extent.sweeping) {
      scan(
          shard::scan,
          account,
          extent,
          startBefore,
          whole ? endBefore : wholePagesEnd,
          page -> {
            if (keepsUntaken(account)) {
              keepUntaken(extent, page);
            }
            // Runs that were added meanwhile are not obsolete, and may share the last page.
            long reached =
                delete(page, whole && extent.end == endBefore ? endBefore : wholePagesEnd);
            extent.start = extent.start == startBefore ? reached : extent.start;
            sweep(account, extent, obsoleteBelow);
            if (extent.isEmpty()) {
              emptied.run();
            }
          });
    }
  }

  /** A pool's pages hold a whole term of verdicts, nearly all of them heard. */
  private boolean keepsUntaken(ClientVerdicts account) {
    return account.expiresAtS() < shard.clockS() && account.pool == null;
  }

  private void keepUntaken(Extent extent, Store.Page page) {
    VerdictRuns runs = new VerdictRuns();
    page.entries().forEach(entry -> readPage(entry.value(), runs));
    Source source = extent.confirmations ? Source.ARCHIVED_CONFIRMATIONS : Source.ARCHIVED_OTHERS;
    new UntakenVerdicts(shard, id).keep(source, runs.list());
  }

  /** Deletes the scanned pages that begin below a number, and returns below which none is left. */
  private long delete(Store.Page page, long end) {
    for (Store.Entry entry : page.entries()) {
      if (StoreKeys.archivedSpan(entry.key()) < end) {
        shard.delete(entry.key());
      }
    }
    return Math.min(end, reachOf(page));
  }

  private void take(Excerpt excerpt, Store.Page page) {
    lastReadMs = shard.host().loop().millis();
    int runsBefore = excerpt.runs.list().size();
    for (Store.Entry entry : page.entries()) {
      if (excerpt.runs.list().size() - runsBefore >= READ_RUNS) {
        excerpt.end = Math.min(excerpt.end, StoreKeys.archivedSpan(entry.key()));
        break;
      }
      readPage(entry.value(), excerpt.runs);
    }
    excerpt.end = Math.min(excerpt.end, reachOf(page));
    if (--excerpt.readsLeft == 0) {
      // One waiter may archive what the next must see, so the excerpt stays open meanwhile.
      for (int i = 0; i < excerpt.waiting.size(); i++) {
        excerpt.waiting.get(i).accept(excerpt);
      }
      reading.remove(excerpt);
    }
  }

  /** A scan sees only what is confirmed, so it waits for all that has been written. */
  private void scan(
      Scanner by,
      ClientVerdicts account,
      Extent extent,
      long from,
      long to,
      Consumer<Store.Page> then) {
    Consumer<Store.Page> pinned = activation.pinned(then);
    byte[] first = StoreKeys.archive(id, account.client, extent.confirmations, from);
    byte[] beyond = StoreKeys.archive(id, account.client, extent.confirmations, to);
    shard.afterCommit(() -> by.scan(first, beyond, READ_BYTES, pinned));
  }

  private void append(List<VerdictRun> runs, boolean confirmations) {
    List<VerdictRun> alike = runs.stream().filter(it -> it.confirmed() == confirmations).toList();
    Output page = shard.host().scratch().truncate(0);
    for (int i = 0; i < alike.size(); i++) {
      VerdictRun run = alike.get(i);
      long span = VerdictRun.spanOf(run.start());
      run.write(page);
      if (i + 1 == alike.size() || VerdictRun.spanOf(alike.get(i + 1).start()) != span) {
        byte[] key = StoreKeys.archive(id, run.first().client(), confirmations, span);
        shard.write(Commit.Operation.APPEND, key, page.array(), page.size());
        page.truncate(0);
      }
    }
  }

  private static long reachOf(Store.Page page) {
    return page.more()
        ? spansAfter(StoreKeys.archivedSpan(page.entries().getLast().key()), 1)
        : Long.MAX_VALUE;
  }

  private static long spansAfter(long start, int spans) {
    return start + Math.min((long) spans * VerdictRun.SPAN, Long.MAX_VALUE - start);
  }
}
