package dev.tern.store.raft.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import dev.tern.core.store.Commit.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceSurveyTest {
  private static final int ROW_BYTES = 48 << 10;

  private long index;

  @Test
  void filesAreRewrittenOnlyOnceMuchOfThemIsGone(@TempDir Path folder) throws IOException {
    try (BlockCache cache = new BlockCache(1 << 20, folder);
        Tables tables =
            new BufferedTables(folder.resolve("tables"), cache, 256 << 20, Compaction.LEVELED)) {
      write(tables, Operation.PUT, _ -> true);
      long full = bytesOf(tables);
      assertThat(tables.reclaim()).isFalse();

      write(tables, Operation.DELETE, shard -> shard >= Limits.SHARDS / 4);
      assertThat(bytesOf(tables)).isGreaterThanOrEqualTo(full);
      assertThat(tables.reclaim()).isTrue();

      assertThat(bytesOf(tables)).isLessThan(full / 3);
      assertThat(tables.get(0, new byte[1])).hasSize(ROW_BYTES);
      assertThat(tables.reclaim()).isFalse();
    }
  }

  private void write(Tables tables, Operation operation, IntPredicate shards) throws IOException {
    byte[] row = new byte[1 + ROW_BYTES];
    new Random(1).nextBytes(row);
    row[0] = 0;
    tables.apply(
        ++index,
        writer -> {
          for (int shard = 0; shard < Limits.SHARDS; shard++) {
            if (shards.test(shard)) {
              writer.batch(shard, new ShardState(1, 1, index));
              writer.write(operation, row, 0, 1, 1, operation == Operation.PUT ? ROW_BYTES : 0);
            }
          }
          return true;
        });
    tables.flush();
  }

  private static long bytesOf(Tables tables) throws IOException {
    return tables.files().stream().mapToLong(it -> it.toFile().length()).sum();
  }
}
