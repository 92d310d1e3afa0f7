package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoreKeys.PagedTable;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RecordPages} of a shard's crowded copies. They are read when their copy is first
 * loaded, and stay in memory while it rests, until their last record has expired. They change only
 * in the batch that saves their copy's header, and a record in that header overrides theirs.
 */
public final class CopyPages {
  private static final int READS_AT_ONCE = 8;

  /** A larger record stays in the header, which can shed it or archive it. */
  private static final int MOST_RECORD_BYTES = 16 << 10;

  private record Name(ActorId actor, PagedTable table) {}

  private final Shard shard;
  private final VerdictArchiveSweep sweep;
  private final BudgetShare memory;
  private final Map<Name, RecordPages> loaded = new HashMap<>(0);

  public CopyPages(Shard shard, VerdictArchiveSweep sweep) {
    this.shard = shard;
    this.sweep = sweep;
    this.memory = new BudgetShare(shard.host().copyMemory().pages());
  }

  /** Gives back the memory, because the epoch has ended. */
  public void discard() {
    memory.end();
  }

  PagesOfTable of(ActorId actor, PagedTable table) {
    return new PagesOfTable(new Name(actor, table));
  }

  /** One activation's way to the pages of one of its tables. Most never have any. */
  final class PagesOfTable {
    private final Name name;
    private @Nullable RecordPages pages;

    private PagesOfTable(Name name) {
      this.name = name;
      this.pages = loaded.isEmpty() ? null : loaded.get(name);
    }

    /** Reads the pages that a stored header lists, unless they are in memory. */
    void load(long stored, Runnable then) {
      if (stored == 0 || pages != null) {
        Check.that(stored == stored(), "a copy's pages in memory are not those of its header");
        then.run();
        return;
      }
      Reading reading = new Reading(stored, then);
      for (int i = 0; i < READS_AT_ONCE; i++) {
        reading.readNext();
      }
    }

    @Nullable Input find(long id) {
      return pages == null ? null : pages.find(id);
    }

    /** Whether a header with so many records should move them here. */
    boolean wants(int records) {
      return records > shard.host().thresholds().recordsInHeader() && !frozen();
    }

    /**
     * The header and the pages are bequeathed one by one, by each owner in turn, and the heir may
     * be left with any mixture of them. So meanwhile no page changes.
     */
    boolean frozen() {
      return shard.sealed() || shard.meta().bequeathing();
    }

    /** Takes a record, or returns false if it must stay in the header. */
    boolean put(long id, long expiresAtS, Output record) {
      if (record.size() > MOST_RECORD_BYTES || shard.host().copyMemory().pages().exceeded()) {
        return false;
      }
      if (pages == null) {
        pages = new RecordPages();
        loaded.put(name, pages);
      }
      return pages.put(id, expiresAtS, record);
    }

    void remove(long id) {
      if (pages != null) {
        pages.remove(id, shard.clockS());
      }
    }

    boolean expiring() {
      return pages != null && !frozen() && pages.expiring(shard.clockS());
    }

    /** Makes some changes, and adds them to the open batch, which must also get the header. */
    void save(Runnable changes, LongConsumer expired) {
      long beforeBytes = pages == null ? 0 : pages.weightBytes();
      changes.run();
      if (pages == null || frozen()) {
        return;
      }
      pages.save(
          shard.clockS(),
          expired,
          (operation, page, value, length) -> {
            shard.host().stats().add(HostStats.Event.RECORD_PAGE_WRITTEN);
            shard.write(operation, key(page), value, length);
          });
      sweep.notePages();
      memory.take(pages.weightBytes() - beforeBytes);
      if (pages.stored() == 0) {
        pages = null;
        loaded.remove(name);
      }
    }

    /** For the header: a bit for each page. */
    long stored() {
      return pages == null ? 0 : pages.stored();
    }

    private byte[] key(int page) {
      return StoreKeys.recordPage(name.actor(), name.table(), page);
    }

    private final class Reading {
      private final RecordPages read = new RecordPages();
      private final long wanted;
      private final Runnable then;
      private long unasked;

      Reading(long wanted, Runnable then) {
        this.wanted = wanted;
        this.unasked = wanted;
        this.then = then;
      }

      void readNext() {
        if (unasked != 0) {
          int page = Long.numberOfTrailingZeros(unasked);
          unasked &= unasked - 1;
          shard.host().stats().add(HostStats.Event.RECORD_PAGE_READ);
          shard.read(
              key(page),
              value -> {
                Check.that(value.isPresent(), "the store lacks a page that a copy's header lists");
                take(page, value.orElseThrow());
              });
        }
      }

      private void take(int page, byte[] value) {
        long beforeBytes = read.weightBytes();
        read.restore(page, value);
        memory.take(read.weightBytes() - beforeBytes);
        readNext();
        if (read.stored() == wanted) {
          pages = read;
          loaded.put(name, read);
          then.run();
        }
      }
    }
  }
}
