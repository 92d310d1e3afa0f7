package dev.tern.store.raft.table;

import static dev.tern.testkit.contract.Batch.bytes;
import static dev.tern.testkit.contract.Batch.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store;
import dev.tern.core.store.Store.Page;
import dev.tern.store.raft.config.StoreSettings.WritePath;
import dev.tern.store.raft.group.CorruptData;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TablesTest {
  private record Write(Operation operation, String key, String value) {}

  private static final int SHARD = 7;

  /** So little that most tests fold many times. */
  private static final long MEMORY_BYTES = 128 << 10;

  @TempDir Path folder;
  private BlockCache cache;

  @BeforeEach
  void openCache() throws IOException {
    cache = new BlockCache(1 << 20, folder);
  }

  @AfterEach
  void closeCache() {
    cache.close();
  }

  @ParameterizedTest
  @EnumSource
  void behavesAsASortedMapWhateverIsWritten(WritePath path) throws IOException {
    Random random = new Random(1);
    TreeMap<String, String> model = new TreeMap<>();
    try (Tables tables = open(path, "live")) {
      for (int index = 1; index <= 20_000; index++) {
        Write write = new Write(Operation.values()[random.nextInt(3)], key(random), value(random));
        apply(tables, index, write);
        change(model, write);
        String key = key(random);
        assertThat(get(tables, key)).isEqualTo(model.get(key));
        if (index % 50 == 0) {
          String to = key + "ÿ";
          String from = key.substring(0, random.nextInt(key.length() + 1));
          assertThat(scanAll(tables, from, to, random.nextInt(4000)))
              .containsExactlyElementsOf(model.subMap(from, to).entrySet());
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void readersAndCheckpointsSeeWholeBatchesWhileWritesGoOn(WritePath path) throws Exception {
    AtomicBoolean stop = new AtomicBoolean();
    try (Tables tables = open(path, "live")) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> appendInPairs(tables, stop));
      try {
        for (int round = 0; round < 10; round++) {
          for (int read = 0; read < 200; read++) {
            assertWholePairs(tables, tables.state(SHARD).sequence());
          }
          long applied = tables.appliedIndex();
          tables.checkpoint(folder.resolve("saved" + round));
          AtomicFolders.restore(folder.resolve("saved" + round), folder.resolve("restored"));
          try (Tables restored = open(path, "restored")) {
            assertThat(restored.appliedIndex()).isGreaterThanOrEqualTo(applied);
            assertThat(restored.state(SHARD).sequence()).isEqualTo(restored.appliedIndex());
            assertThat(assertWholePairs(restored, 0)).isEqualTo(restored.appliedIndex());
          }
        }
      } finally {
        stop.set(true);
        writer.join();
      }
    }
  }

  @Test
  void aDeletedKeyStaysDeletedWhicheverFoldItWasWrittenIn() throws IOException {
    Random random = new Random(2);
    TreeMap<String, String> model = new TreeMap<>();
    try (Tables tables = open(WritePath.FOLDED, "live")) {
      for (int index = 1; index <= 3000; index++) {
        String key = "x" + random.nextInt(60);
        if (random.nextBoolean()) {
          apply(tables, index, new Write(Operation.DELETE, key, ""));
          model.remove(key);
        } else {
          apply(tables, index, new Write(Operation.APPEND, key, "v"));
          model.merge(key, "v", String::concat);
        }
        if (index % 100 == 0) {
          tables.checkpoint(folder.resolve("saved" + index));
        }
        assertThat(get(tables, key)).isEqualTo(model.get(key));
      }
      assertThat(scanAll(tables, "", "z", 1000)).containsExactlyElementsOf(model.entrySet());
    }
  }

  @Test
  void aRememberedRowOfTheSystemShardFollowsItsWritesAndFolds() throws IOException {
    Random random = new Random(3);
    TreeMap<String, String> model = new TreeMap<>();
    try (Tables tables = open(WritePath.FOLDED, "live")) {
      for (int index = 1; index <= 400; index++) {
        Write write = new Write(Operation.values()[random.nextInt(3)], "k" + index % 2, "v");
        apply(tables, Store.SYSTEM_SHARD, index, write);
        change(model, write);
        if (random.nextInt(8) == 0) {
          tables.flush();
        }
        for (String key : List.of("k0", "k0", "k1", "k0")) {
          byte[] value = tables.get(Store.SYSTEM_SHARD, bytes(key));
          assertThat(value == null ? null : text(value)).isEqualTo(model.get(key));
          if (value != null) {
            Arrays.fill(value, (byte) 0); // It is the reader's own.
          }
        }
      }
    }
  }

  @Test
  void keysThatComeAndGoBetweenTwoFoldsLeaveNothingInTheFiles() throws IOException {
    try (Tables tables = open(WritePath.FOLDED, "live")) {
      for (int index = 1; index <= 200; index++) {
        String key = new Random(index).longs(20).boxed().toList().toString();
        apply(tables, 2L * index - 1, new Write(Operation.PUT, key, "v"));
        apply(tables, 2L * index, new Write(Operation.DELETE, key, ""));
      }
      tables.flush();

      assertThat(tables.sizeBytes()).isLessThan(20_000);
    }
  }

  @Test
  void reopensAtTheLastFoldSoThatTheLogCanBeReplayedFromThere() throws IOException {
    try (Tables tables = open(WritePath.FOLDED, "live")) {
      apply(tables, 1, new Write(Operation.APPEND, "log", "folded"));
      tables.checkpoint(folder.resolve("saved"));
      apply(tables, 2, new Write(Operation.APPEND, "log", "lost"));
    }
    try (Tables tables = open(WritePath.FOLDED, "live")) {
      assertThat(tables.appliedIndex()).isEqualTo(1);
      assertThat(tables.state(SHARD).sequence()).isEqualTo(1);
      assertThat(get(tables, "log")).isEqualTo("folded");
    }
  }

  @Test
  void aFoldThatFailedIsDoneAgainOnceTheDiskAllowsIt() throws IOException {
    try (Tables tables = open(WritePath.FOLDED, "live")) {
      apply(tables, 1, new Write(Operation.APPEND, "log", "a"));
      Path obstacle = Files.createDirectories(folder.resolve("fold-3.sst").resolve("in the way"));
      for (String attempt : List.of("first", "second")) {
        assertThatThrownBy(() -> tables.checkpoint(folder.resolve(attempt)))
            .isInstanceOf(IOException.class);
      }
      apply(tables, 2, new Write(Operation.APPEND, "log", "b"));
      assertThat(get(tables, "log")).isEqualTo("ab");
      Files.delete(obstacle);
      tables.checkpoint(folder.resolve("saved"));
      assertThat(get(tables, "log")).isEqualTo("ab");
    }
    try (Tables saved = open(WritePath.FOLDED, "saved")) {
      assertThat(saved.appliedIndex()).isEqualTo(2);
      assertThat(get(saved, "log")).isEqualTo("ab");
    }
  }

  @Test
  void halfAnEntryIsNeverSaved() throws IOException {
    try (Tables tables = open(WritePath.FOLDED, "live")) {
      Tables.Changes<Void> half =
          writer -> {
            writer.batch(SHARD, new ShardState(1, 1, 1));
            writer.write(Operation.PUT, bytes("kv"), 0, 1, 1, 1);
            throw new IOException("the second half failed");
          };
      assertThatThrownBy(() -> tables.apply(1, half)).hasMessageContaining("second half");
      for (String attempt : List.of("first", "second")) {
        assertThatThrownBy(() -> tables.checkpoint(folder.resolve(attempt)))
            .hasMessageContaining("half applied");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void reportsAFlippedBitInsteadOfServingIt(WritePath path) throws IOException {
    try (Tables tables = open(path, "live")) {
      apply(tables, 1, new Write(Operation.PUT, "k", "v".repeat(50_000)));
      tables.checkpoint(folder.resolve("saved"));
    }
    try (Stream<Path> files = Files.list(folder.resolve("live"))) {
      Path sorted =
          files
              .filter(file -> file.toString().endsWith(".sst"))
              .min(Comparator.naturalOrder())
              .orElseThrow();
      try (RandomAccessFile file = new RandomAccessFile(sorted.toFile(), "rw")) {
        file.seek(1000);
        file.write('w');
      }
    }
    // The cache may still hold the block as it was.
    closeCache();
    openCache();
    try (Tables tables = open(path, "live")) {
      assertThatThrownBy(() -> get(tables, "k")).isInstanceOf(CorruptData.class);
      assertThatThrownBy(() -> scanAll(tables, "", "z", 1)).isInstanceOf(CorruptData.class);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFlippedBitIsFoundInAFileThatNothingReads(WritePath path) throws IOException {
    try (Tables tables = open(path, "live")) {
      apply(tables, 1, new Write(Operation.APPEND, "k", "v".repeat(50_000)));
      tables.checkpoint(folder.resolve("saved"));
      assertThat(tables.files()).isNotEmpty();
      for (Path sorted : tables.files()) {
        SortedFiles.verify(sorted);
        byte[] content = Files.readAllBytes(sorted);
        content[20] ^= 1;
        Files.write(sorted, content);
        assertThatThrownBy(() -> SortedFiles.verify(sorted)).isInstanceOf(CorruptData.class);
      }
    }
  }

  /** Views come closer together than folds, so that several overlays are frozen at once. */
  @ParameterizedTest
  @EnumSource
  void aViewShowsItsMomentWhateverIsWrittenOrCompactedAfterIt(WritePath path) throws IOException {
    record Pinned(Tables.View view, long index, Map<String, String> rows) {}
    Random random = new Random(3);
    TreeMap<String, String> model = new TreeMap<>();
    List<Pinned> views = new ArrayList<>();
    try (Tables tables = open(path, "live")) {
      for (int index = 1; index <= 3000; index++) {
        Write write =
            new Write(
                Operation.values()[random.nextInt(3)], "k" + random.nextInt(40), value(random));
        apply(tables, index, write);
        change(model, write);
        if (index % 500 < 40 && index % 8 == 0) {
          views.add(new Pinned(tables.pin(), index, new TreeMap<>(model)));
        }
        assertThat(get(tables, write.key())).isEqualTo(model.get(write.key()));
        assertThat(scanAll(tables, "", "z", 4000)).containsExactlyElementsOf(model.entrySet());
      }
      tables.compact(SHARD);

      for (Pinned pinned : views) {
        try (Tables.View view = pinned.view()) {
          assertThat(view.state(SHARD).sequence()).isEqualTo(pinned.index());
          assertThat(view.scan(SHARD, bytes(""), bytes("z"), Integer.MAX_VALUE).entries())
              .map(it -> Map.entry(text(it.key()), text(it.value())))
              .containsExactlyElementsOf(pinned.rows().entrySet());
        }
      }
    }
  }

  @Test
  void aViewHoldsNoWriteUpWhileTheDiskIsInTrouble() throws IOException {
    try (Tables tables = open(WritePath.FOLDED, "live")) {
      Path obstacle = Files.createDirectories(folder.resolve("fold-3.sst").resolve("in the way"));
      apply(tables, 1, new Write(Operation.APPEND, "log", "a"));
      try (Tables.View first = tables.pin()) {
        apply(tables, 2, new Write(Operation.APPEND, "log", "b"));
        tables.pin().close();
        apply(tables, 3, new Write(Operation.APPEND, "log", "c"));
        assertThatThrownBy(tables::flush).isInstanceOf(IOException.class);
        assertThat(first.isReady()).isFalse();

        Files.delete(obstacle);
        tables.flush();

        assertThat(get(tables, "log")).isEqualTo("abc");
        assertThat(first.scan(SHARD, bytes(""), bytes("z"), 100).entries())
            .map(it -> text(it.value()))
            .containsExactly("a");
      }
    }
  }

  private static void change(Map<String, String> model, Write write) {
    switch (write.operation()) {
      case PUT -> model.put(write.key(), write.value());
      case APPEND -> model.merge(write.key(), write.value(), String::concat);
      case DELETE -> model.remove(write.key());
      case PUT_STAGED -> throw new AssertionError("not drawn");
    }
  }

  /** Batch n leaves n bytes in each of two keys, and fills the overlay with a third. */
  private static void appendInPairs(Tables tables, AtomicBoolean stop) {
    try {
      for (long index = 1; !stop.get(); index++) {
        apply(
            tables,
            index,
            new Write(Operation.APPEND, "a", "x"),
            new Write(Operation.PUT, "z" + index % 500, "v".repeat(500)),
            new Write(Operation.APPEND, "b", "x"));
      }
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static long assertWholePairs(Tables tables, long atLeast) throws IOException {
    List<Integer> lengths =
        tables.scan(SHARD, bytes("a"), bytes("c"), Integer.MAX_VALUE).entries().stream()
            .map(entry -> entry.value().length)
            .toList();
    int length = lengths.isEmpty() ? 0 : lengths.getFirst();
    assertThat(lengths).isEqualTo(length == 0 ? List.of() : List.of(length, length));
    assertThat((long) length).isGreaterThanOrEqualTo(atLeast);
    return length;
  }

  private Tables open(WritePath path, String name) throws IOException {
    return switch (path) {
      case FOLDED ->
          new BufferedTables(folder.resolve(name), cache, MEMORY_BYTES, Compaction.LEVELED);
      case DIRECT -> new DirectTables(folder.resolve(name), cache, MEMORY_BYTES);
    };
  }

  private static void apply(Tables tables, long index, Write... writes) throws IOException {
    apply(tables, SHARD, index, writes);
  }

  private static void apply(Tables tables, int shard, long index, Write... writes)
      throws IOException {
    tables.apply(
        index,
        writer -> {
          writer.batch(shard, new ShardState(1, 1, index));
          for (Write write : writes) {
            int keyLength = write.key().length();
            byte[] both = bytes(write.key() + write.value());
            writer.write(write.operation(), both, 0, keyLength, keyLength, write.value().length());
          }
          return true;
        });
  }

  private static String get(Tables tables, String key) throws IOException {
    byte[] value = tables.get(SHARD, bytes(key));
    return value == null ? null : text(value);
  }

  private static List<Map.Entry<String, String>> scanAll(
      Tables tables, String from, String to, int pageBytes) throws IOException {
    List<Map.Entry<String, String>> rows = new ArrayList<>();
    Page page;
    do {
      String start = rows.isEmpty() ? from : rows.getLast().getKey() + "\0";
      page = tables.scan(SHARD, bytes(start), bytes(to), pageBytes);
      page.entries().forEach(entry -> rows.add(Map.entry(text(entry.key()), text(entry.value()))));
    } while (page.more());
    return rows;
  }

  /** Few enough to collide, with high bytes, and some that are empty or end at a block's edge. */
  private static String key(Random random) {
    StringBuilder key = new StringBuilder(random.nextInt(8) == 0 ? "p".repeat(121) : "");
    for (int left = random.nextInt(6); left > 0; left--) {
      key.append("\0að".charAt(random.nextInt(3)));
    }
    return key.toString();
  }

  private static String value(Random random) {
    byte[] value = new byte[random.nextInt(10) == 0 ? 0 : random.nextInt(400)];
    random.nextBytes(value);
    return text(value);
  }
}
