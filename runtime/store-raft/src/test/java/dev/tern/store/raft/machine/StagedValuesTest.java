package dev.tern.store.raft.machine;

import static dev.tern.testkit.contract.Batch.bytes;
import static dev.tern.testkit.contract.Batch.commitOf;
import static dev.tern.testkit.contract.Batch.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit;
import dev.tern.store.raft.table.BlockCache;
import dev.tern.store.raft.table.BufferedTables;
import dev.tern.store.raft.table.Compaction;
import dev.tern.store.raft.table.Tables;
import dev.tern.testkit.contract.Batch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StagedValuesTest {
  private static final int SHARD = 7;
  private static final String STAGING = text(Commit.stagingKey());
  private static final List<Batch> BATCHES =
      List.of(
          new Batch(SHARD, 1, 1).put("k", "old").put(STAGING, "1"),
          new Batch(SHARD, 1, 2).append(STAGING, "2"),
          new Batch(SHARD, 1, 3).append(STAGING, "3"),
          new Batch(SHARD, 1, 4).putStaged("k", "0").delete(STAGING).put(STAGING, "b"),
          new Batch(SHARD, 1, 5).putStaged("l", "a").delete(STAGING));

  @TempDir Path folder;

  /** Each bit says whether to fold after one entry. */
  static IntStream folds() {
    return IntStream.range(0, 1 << BATCHES.size());
  }

  @ParameterizedTest
  @MethodSource("folds")
  void piecesAreFoundWhereverFoldsAndCrashesLeftThem(int folds) throws IOException {
    Output fence = RegionRequests.fences();
    RegionRequests.addFence(fence, SHARD, 1);
    List<byte[]> log = new ArrayList<>(List.of(fence.toBytes()));
    try (BlockCache cache = new BlockCache(1 << 20, folder)) {
      for (int i = 0; i < BATCHES.size(); i++) {
        log.add(RegionRequests.commit(commitOf(BATCHES.get(i))));
        try (Tables tables = replay(log, cache)) {
          if ((folds >> i & 1) == 1) {
            tables.checkpoint(folder.resolve("checkpoint-" + i));
          }
        }
      }
      try (Tables tables = replay(log, cache)) {
        assertThat(tables.get(SHARD, bytes("k"))).isEqualTo(bytes("0123"));
        assertThat(tables.get(SHARD, bytes("l"))).isEqualTo(bytes("ab"));
        assertThat(tables.get(SHARD, Commit.stagingKey())).isNull();
      }
    }
  }

  /** Opens the tables as the last fold left them, and applies the rest of the log. */
  private Tables replay(List<byte[]> log, BlockCache cache) throws IOException {
    Tables tables = new BufferedTables(folder.resolve("live"), cache, 1 << 20, Compaction.LEVELED);
    RegionRules rules = new RegionRules(0, 1);
    for (int index = (int) tables.appliedIndex() + 1; index <= log.size(); index++) {
      Input entry = new Input(log.get(index - 1));
      tables.apply(index, writer -> rules.apply(1, 1, entry, tables, writer));
    }
    return tables;
  }
}
