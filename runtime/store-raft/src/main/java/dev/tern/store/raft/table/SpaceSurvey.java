package dev.tern.store.raft.table;

import dev.tern.core.Limits;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.GroupLayout;
import dev.tern.core.store.Store;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds out how much of a database's files is rows that have been deleted or replaced. Merges
 * follow the count of new files, so under light writing none would ever drop those. It compares
 * what some shards take on the disk with what a scan of them finds.
 */
final class SpaceSurvey {
  /** Where folds come sooner than this, merges do too. */
  private static final long QUIET_NANOS = 20_000_000_000L;

  /** A megabyte a second on average, which is an eighth of what the scrubber reads. */
  private static final long NANOS_A_BYTE = 1_000;

  /** One from each run that a group may have given away. */
  private static final int SAMPLES = GroupLayout.MOST_GROUPS;

  /** Below a half, which is what a doubling of the groups leaves behind. */
  private static final double MOST_WASTE = 0.4;

  private static final long LEAST_WASTE_BYTES = 16 << 20;

  /** What a row takes in a file beside its key and value, with its share of the index. */
  private static final int ROW_BYTES = 16;

  private static final int PAGE_BYTES = 256 << 10;
  private static final byte[] BEYOND_EVERY_KEY = {-1};

  private final Tables tables;
  private final RocksDatabase database;
  private volatile long dueNanos = System.nanoTime() + QUIET_NANOS;
  private volatile long surveyedIndex;

  SpaceSurvey(Tables tables, RocksDatabase database) {
    this.tables = tables;
    this.database = database;
  }

  boolean isDue() {
    long nowNanos = System.nanoTime();
    return nowNanos - dueNanos >= 0
        && nowNanos - database.lastFoldNanos() >= QUIET_NANOS
        && tables.appliedIndex() != surveyedIndex;
  }

  /** It reads the disk. */
  boolean findsWaste() throws IOException {
    surveyedIndex = tables.appliedIndex();
    dueNanos = System.nanoTime() + QUIET_NANOS;
    int run = Limits.SHARDS / SAMPLES;
    if (database.storedBytes(0, Limits.SHARDS) < LEAST_WASTE_BYTES) {
      return false;
    }
    long stored = 0;
    long live = 0;
    for (int first = 0; first < Limits.SHARDS; first += run) {
      int shard = first + ThreadLocalRandom.current().nextInt(run);
      stored += database.storedBytes(shard, shard + 1);
      live += liveBytes(shard);
    }
    dueNanos = System.nanoTime() + QUIET_NANOS + NANOS_A_BYTE * stored;
    return stored - live
        >= Math.max(MOST_WASTE * (double) stored, (double) LEAST_WASTE_BYTES / run);
  }

  private long liveBytes(int shard) throws IOException {
    long bytes = 0;
    for (byte[] from = {}; ; ) {
      Store.Page page = tables.scan(shard, from, BEYOND_EVERY_KEY, PAGE_BYTES);
      bytes += page.entries().stream().mapToLong(it -> it.sizeBytes() + ROW_BYTES).sum();
      if (!page.more()) {
        return bytes;
      }
      from = StoreKeys.after(page.entries().getLast().key());
    }
  }
}
