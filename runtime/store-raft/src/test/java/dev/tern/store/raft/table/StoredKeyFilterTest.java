package dev.tern.store.raft.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A stored key that the filter ruled out would be a name with two owners. */
class StoredKeyFilterTest {
  private static final int KEYS = 20_000;
  private static final int KEYS_AN_ENTRY = 100;

  @TempDir Path folder;
  private BlockCache cache;

  @BeforeEach
  void open() throws IOException {
    cache = new BlockCache(1 << 20, folder);
  }

  @AfterEach
  void close() {
    cache.close();
  }

  @Test
  void tablesFindEveryKeyThroughFoldsAndReopenings() throws IOException {
    int stored = 0;
    for (int opening = 0; opening < 3; opening++) {
      try (Tables tables =
          new BufferedTables(folder.resolve("tables"), cache, 2 << 20, Compaction.TIERED)) {
        for (int added = 0; added < KEYS; added += KEYS_AN_ENTRY) {
          int first = stored;
          tables.apply(tables.appliedIndex() + 1, writer -> put(first, tables, writer));
          stored += KEYS_AN_ENTRY;
          if (added % (KEYS / 4) == 0) {
            assertHolds(tables, stored);
          }
        }
        tables.flush();
        assertHolds(tables, stored);
      }
    }
  }

  @Test
  @Timeout(60)
  void itRulesOutNearlyAllAbsentKeysOnceItHasReadTheStoredOnes() throws Exception {
    try (RocksDatabase database =
            new RocksDatabase(folder.resolve("tables"), cache, 1 << 20, Compaction.TIERED, true);
        StoredKeyFilter filter = new StoredKeyFilter(database, 4L * KEYS)) {
      database.ingest(
          rows -> {
            for (byte[] row :
                IntStream.range(0, KEYS)
                    .mapToObj(it -> RocksDatabase.rowKey(shard(it), key(it)))
                    .sorted(Arrays::compareUnsigned)
                    .toList()) {
              rows.add(Operation.PUT, row, row);
            }
          });
      assertThat(ruledOut(filter, KEYS, 2 * KEYS)).isZero();

      filter.folded(KEYS);
      IntStream.range(KEYS, 2 * KEYS).forEach(it -> filter.add(shard(it), key(it)));
      while (ruledOut(filter, 2 * KEYS, 3 * KEYS) < KEYS * 0.98) {
        Thread.sleep(10);
      }

      assertThat(ruledOut(filter, 0, 2 * KEYS)).isZero();
    }
  }

  private static long ruledOut(StoredKeyFilter filter, int from, int to) {
    return IntStream.range(from, to).filter(it -> filter.rulesOut(shard(it), key(it))).count();
  }

  private static boolean put(int first, Tables tables, Tables.Writer writer) {
    for (int number = first; number < first + KEYS_AN_ENTRY; number++) {
      byte[] key = key(number);
      writer.batch(shard(number), tables.state(shard(number)));
      writer.write(Operation.PUT, key, 0, key.length, 0, key.length);
    }
    return true;
  }

  private static void assertHolds(Tables tables, int stored) throws IOException {
    for (int number = 0; number < stored; number++) {
      assertThat(tables.get(shard(number), key(number))).isEqualTo(key(number));
    }
    assertThat(tables.get(shard(stored), key(stored))).isNull();
  }

  private static int shard(int number) {
    return number % AppliedState.SHARDS;
  }

  /** Some begin with the lowest bytes that there are, and some with the highest. */
  private static byte[] key(int number) {
    return new Output().writeLong(number % 3 - 1).writeInt(number).toBytes();
  }
}
