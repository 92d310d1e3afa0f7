package dev.tern.store.raft.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.store.Commit.Operation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The heap runs out between two writes of a batch, while a snapshot is about to be taken. */
class ErrorInAnEntryTest {
  @TempDir Path folder;

  @Test
  void halfABatchIsNeverFolded() throws IOException {
    try (BlockCache cache = new BlockCache(1 << 20, folder)) {
      try (Tables tables = open(cache)) {
        tables.apply(1, writer -> fence(writer));
        assertThatThrownBy(() -> tables.apply(2, writer -> writeHalf(tables, writer)))
            .isInstanceOf(OutOfMemoryError.class);
        assertThatIOException().isThrownBy(() -> tables.checkpoint(folder.resolve("snapshot")));
        assertThatIOException().isThrownBy(() -> tables.apply(2, writer -> fence(writer)));
      }
      try (Tables tables = open(cache)) {
        assertThat(tables.appliedIndex()).isLessThan(2);
        assertThat(tables.state(7).sequence())
            .as("the batches that a replay of entry 2 would skip as repeats")
            .isZero();
      }
    }
  }

  private Tables open(BlockCache cache) throws IOException {
    return new BufferedTables(folder.resolve("tables"), cache, 1 << 20, Compaction.LEVELED);
  }

  private static boolean fence(Tables.Writer writer) {
    writer.fence(7, new ShardState(1, 1, 0));
    return true;
  }

  private static boolean writeHalf(Tables tables, Tables.Writer writer) {
    writer.batch(7, tables.state(7).advanced());
    writer.write(Operation.PUT, new byte[] {'k', 'v'}, 0, 1, 1, 1);
    throw new OutOfMemoryError("Java heap space");
  }
}
