package dev.tern.store.raft.table;

import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store;
import dev.tern.store.raft.group.CorruptData;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionPriority;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstPartitionerFactory;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.Status;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A RocksDB instance with no write-ahead log, since Raft's log is one. A row's key is its shard, in
 * two bytes of which the first is its part, and then the caller's key. Every block read is checked
 * against its checksum.
 */
final class RocksDatabase implements AutoCloseable {
  /** Takes rows in the order of their keys. */
  interface Rows {
    void add(Operation operation, byte[] rowKey, byte[] value) throws RocksDBException;
  }

  /** A sorted run of rows. */
  interface Run {
    void write(Rows rows) throws RocksDBException;
  }

  /**
   * Shards are dealt into this many parts, which share no file. Each part is merged by itself, so
   * merging is a steady trickle that needs room for a second copy of only one part.
   */
  static final int PARTS = 8;

  private static final int SHARD_BYTES = 2;

  /**
   * A shard, and the letter that begins a key. A scan passes over the files that have no such row,
   * where it would read the next block, which may be a whole large actor.
   */
  private static final int KIND_BYTES = SHARD_BYTES + 1;

  /** Snapshots carry the files between releases, so this must not rise with RocksDB's default. */
  private static final int FILE_FORMAT = 6;

  /** Errors of the system that say nothing against the files. RocksDB has no codes for them. */
  private static final List<String> NO_DAMAGE = List.of("Too many open files", "Permission denied");

  private static final int TIERS = 8;

  private static final int BLOCK_BYTES = 8 << 10;

  /**
   * Less data than this is merged into one level. A part's runs are then more than a level above
   * that could hold, and would only be written once more on their way through it.
   */
  private static final long FIRST_LEVEL_BYTES = 32L << 30;

  private static final int SECOND_MERGE_AFTER_S = 86_400;
  private static final int LEVEL_MULTIPLIER = 8;
  private static final long MERGED_FILE_BYTES = 32 << 20;
  private static final long MERGE_REFILL_MICROS = 20_000;

  /** Someone waits for an erasure, so merges go this much faster during one. */
  private static final int ERASURE_PACE = 4;

  /** Trickling files out keeps their final fsync from holding up the log's. */
  static final long BYTES_PER_SYNC = 1 << 20;

  private final Path folder;
  private final BloomFilter filter = new BloomFilter(10);
  private final StringAppendOperator append = new StringAppendOperator("");
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final RateLimiter merging =
      new RateLimiter(MergePlan.LEAST_BYTES_A_SECOND, MERGE_REFILL_MICROS);
  private final View latest = new View(null);
  private final SstPartitionerFactory partitioner = new SstPartitionerFixedPrefixFactory(1);
  private final CompactRangeOptions compacting =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
  private final boolean byParts;
  private final Options options;
  private final RocksDB rocks;
  private volatile long dataBytes;
  private int unmergedFiles;
  private long mergeBytesASecond = MergePlan.LEAST_BYTES_A_SECOND;
  private int erasures;
  private volatile long lastFoldNanos = System.nanoTime();

  RocksDatabase(
      Path folder, BlockCache cache, long memtableBytes, Compaction compaction, boolean folded)
      throws IOException {
    this.folder = folder;
    byParts = folded && compaction == Compaction.LEVELED;
    unmergedFiles = byParts ? MergePlan.MOST_RUNS * PARTS : TIERS;
    options = options(cache, memtableBytes);
    if (byParts) {
      // The part with the oldest file has the most runs. So the parts come to take turns.
      options.setSstPartitionerFactory(partitioner);
      options.setCompactionPriority(CompactionPriority.OldestSmallestSeqFirst);
    }
    if (folded) {
      options.setRateLimiter(merging);
    }
    if (compaction == Compaction.TIERED) {
      options.setCompactionStyle(CompactionStyle.UNIVERSAL);
    }
    try {
      rocks = RocksDB.open(options, folder.toString());
    } catch (RocksDBException e) {
      closeOptions();
      throw readFailure(e);
    }
  }

  private Options options(BlockCache cache, long memtableBytes) {
    // Indexes are cut into pieces that share the cache. Filters stay in memory whole, at ten bits a
    // key, because a miss consults the filter of every sorted run.
    BlockBasedTableConfig format =
        new BlockBasedTableConfig()
            .setBlockCache(cache.rocks())
            .setFormatVersion(FILE_FORMAT)
            .setBlockSize(BLOCK_BYTES)
            .setFilterPolicy(filter)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setCacheIndexAndFilterBlocksWithHighPriority(true);
    return withoutSecondMerges()
        .setCreateIfMissing(true)
        .setTableFormatConfig(format)
        .useFixedLengthPrefixExtractor(KIND_BYTES)
        .setMergeOperator(append)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setWriteBufferSize(memtableBytes)
        .setMaxWriteBufferNumber(2)
        .setLevelCompactionDynamicLevelBytes(true)
        .setLevel0FileNumCompactionTrigger(unmergedFiles)
        .setLevel0SlowdownWritesTrigger(3 * unmergedFiles)
        .setLevel0StopWritesTrigger(5 * unmergedFiles)
        .setMaxBytesForLevelMultiplier(LEVEL_MULTIPLIER)
        .setTargetFileSizeBase(MERGED_FILE_BYTES)
        .setMaxBytesForLevelBase(FIRST_LEVEL_BYTES)
        .setMaxBackgroundJobs(4)
        .setMaxFileOpeningThreads(1)
        .setBytesPerSync(BYTES_PER_SYNC)
        .setAllowFAllocate(false)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2);
  }

  /**
   * A merge begins while readers still have the view from before the last fold. Once they let go of
   * it, RocksDB would write all that the merge wrote again, for what that view may have kept. The
   * next merge does that anyway. Java has no setter for this.
   */
  private static Options withoutSecondMerges() {
    Properties delay = new Properties();
    delay.setProperty("bottommost_file_compaction_delay", String.valueOf(SECOND_MERGE_AFTER_S));
    try (DBOptions database = new DBOptions();
        ColumnFamilyOptions rows = ColumnFamilyOptions.getColumnFamilyOptionsFromProps(delay)) {
      return new Options(database, Objects.requireNonNull(rows));
    }
  }

  static byte[] rowKey(int shard, byte[] key) {
    return rowKey(shard, key, 0, key.length);
  }

  static byte[] rowKey(int shard, byte[] bytes, int keyAt, int keyLength) {
    byte[] row = new byte[SHARD_BYTES + keyLength];
    row[0] = (byte) (shard % PARTS);
    row[1] = (byte) (shard / PARTS);
    System.arraycopy(bytes, keyAt, row, SHARD_BYTES, keyLength);
    return row;
  }

  static IOException failure(RocksDBException e) {
    boolean corrupt = e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption;
    return corrupt
        ? new CorruptData("RocksDB found damage: " + e.getMessage(), e)
        : new IOException("RocksDB failed: " + e.getMessage(), e);
  }

  /** A block that the disk will not give back is as lost as one that has changed. */
  static IOException readFailure(RocksDBException e) {
    return e.getStatus() != null
            && e.getStatus().getCode() == Status.Code.IOError
            && e.getStatus().getSubCode() != Status.SubCode.NoSpace
            && NO_DAMAGE.stream().noneMatch(String.valueOf(e.getMessage())::contains)
        ? new CorruptData("RocksDB could not read its files: " + e.getMessage(), e)
        : failure(e);
  }

  /** Always shows the newest rows. */
  View latest() {
    return latest;
  }

  /** Shows the rows as they are now, until it is released. */
  View pin() {
    return new View(rocks.getSnapshot());
  }

  /** The same, for a reading of everything, which must not empty the cache. */
  View pinUncached() {
    View view = pin();
    view.options.setFillCache(false);
    return view;
  }

  void release(View view) {
    view.options.close();
    rocks.releaseSnapshot(view.snapshot);
  }

  byte @Nullable [] get(View view, byte[] rowKey) throws IOException {
    try {
      return rocks.get(view.options, rowKey);
    } catch (RocksDBException e) {
      throw readFailure(e);
    }
  }

  /** False only if the row is surely absent. It never reads the disk. */
  boolean mayHold(byte[] rowKey) {
    return rocks.keyMayExist(rowKey, null);
  }

  Cursor scan(View view, int shard, byte[] from, byte[] to) {
    return new Cursor(view, rowKey(shard, from), rowKey(shard, to));
  }

  /** Gives every key that a shard has now. It leaves the cache as it is. */
  void forEachKey(int shard, Consumer<byte[]> each) throws IOException {
    byte[] none = {};
    try (Slice end = new Slice(rowKey(shard + PARTS, none));
        ReadOptions whole =
            new ReadOptions()
                .setIterateUpperBound(end)
                .setTotalOrderSeek(true)
                .setFillCache(false);
        RocksIterator rows = rocks.newIterator(whole)) {
      for (rows.seek(rowKey(shard, none)); rows.isValid(); rows.next()) {
        byte[] row = rows.key();
        each.accept(Arrays.copyOfRange(row, SHARD_BYTES, row.length));
      }
      rows.status();
    } catch (RocksDBException e) {
      throw readFailure(e);
    }
  }

  Store.Page page(View view, int shard, byte[] from, byte[] to, int maxBytes) throws IOException {
    PageBuilder page = new PageBuilder(maxBytes);
    try (Cursor cursor = scan(view, shard, from, to)) {
      for (byte[] key = cursor.key(); key != null && !page.full(); key = cursor.key()) {
        page.add(key, cursor.take());
      }
    }
    return page.build();
  }

  void write(WriteBatch batch) throws RocksDBException {
    rocks.write(unlogged, batch);
  }

  /** Adds a sorted run of rows, durably and all at once. */
  void ingest(Run run) throws IOException {
    try (RunFiles files = new RunFiles(folder, options, byParts);
        IngestExternalFileOptions moving = new IngestExternalFileOptions().setMoveFiles(true)) {
      run.write(files);
      List<String> written = files.finish();
      rocks.ingestExternalFile(written, moving);
      steerMerging(files.bytes(), written.size());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Sets when to merge and how fast, from the fold that has just been added. */
  private void steerMerging(long foldedBytes, int foldedFiles) throws RocksDBException {
    dataBytes = rocks.getLongProperty("rocksdb.live-sst-files-size");
    long nowNanos = System.nanoTime();
    MergePlan.Fold fold =
        new MergePlan.Fold(foldedBytes, foldedFiles, (nowNanos - lastFoldNanos) / 1_000_000);
    lastFoldNanos = nowNanos;
    MergePlan.Backlog backlog =
        new MergePlan.Backlog(
            dataBytes,
            Long.parseLong(rocks.getProperty("rocksdb.num-files-at-level0")),
            rocks.getLongProperty("rocksdb.estimate-pending-compaction-bytes"));
    MergePlan plan =
        byParts ? MergePlan.byParts(fold, backlog) : MergePlan.inTiers(TIERS, fold, backlog);
    if (plan.unmergedFiles() != unmergedFiles) {
      unmergedFiles = plan.unmergedFiles();
      rocks.setOptions(
          MutableColumnFamilyOptions.builder()
              .setLevel0FileNumCompactionTrigger(unmergedFiles)
              .build());
    }
    changePace(() -> mergeBytesASecond = plan.bytesASecond());
  }

  private synchronized void changePace(Runnable change) {
    change.run();
    merging.setBytesPerSecond(mergeBytesASecond * (erasures > 0 ? ERASURE_PACE : 1));
  }

  /** As of the last run that was added since it opened, or 0. */
  long dataBytes() {
    return dataBytes;
  }

  List<Path> files() {
    return rocks.getLiveFilesMetaData().stream()
        .map(file -> Path.of(file.path(), file.fileName()))
        .toList();
  }

  long lastFoldNanos() {
    return lastFoldNanos;
  }

  /** About what the files take for the shards in {@code [from, to)}, replaced rows included. */
  long storedBytes(int from, int to) {
    long bytes = 0;
    for (int first = from; first < Math.min(to, from + PARTS); first++) {
      int last = first + (to - 1 - first) / PARTS * PARTS;
      try (Slice start = new Slice(rowKey(first, new byte[0]));
          Slice end = new Slice(rowKey(last, new byte[] {-1}))) {
        bytes +=
            rocks
                .getApproximateSizes(
                    List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
      }
    }
    return bytes;
  }

  /** A part at a time, so that it needs room for a second copy of only one. */
  void compactAll() throws IOException {
    for (int part = 0; part < PARTS; part++) {
      compact(new byte[] {(byte) part}, new byte[] {(byte) part, -1, -1, -1});
    }
  }

  void compact(int shard) throws IOException {
    compact(rowKey(shard, new byte[0]), rowKey(shard, new byte[] {-1, -1}));
  }

  private void compact(byte[] from, byte[] to) throws IOException {
    changePace(() -> erasures++);
    try {
      rocks.compactRange(rocks.getDefaultColumnFamily(), from, to, compacting);
    } catch (RocksDBException e) {
      throw failure(e);
    } finally {
      changePace(() -> erasures--);
    }
  }

  /** For good. Any thread may call it, even after {@link #close}. */
  synchronized void cancelCompacting() {
    if (compacting.isOwningHandle()) {
      compacting.setCanceled(true);
    }
  }

  void checkpoint(Path target) throws IOException {
    try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
      checkpoint.createCheckpoint(target.toString());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    rocks.close();
    closeOptions();
  }

  private synchronized void closeOptions() {
    compacting.close();
    options.close();
    latest.options.close();
    unlogged.close();
    append.close();
    filter.close();
    merging.close();
    partitioner.close();
  }

  /** A moment to read at. */
  static final class View {
    private final @Nullable Snapshot snapshot;
    private final ReadOptions options;

    private View(@Nullable Snapshot snapshot) {
      this.snapshot = snapshot;
      options = new ReadOptions().setSnapshot(snapshot);
    }
  }

  /** Walks a range of one shard. */
  final class Cursor implements AutoCloseable {
    private final Slice end;
    private final ReadOptions bounded;
    private final RocksIterator rows;

    private Cursor(View view, byte[] from, byte[] to) {
      // With the bound, RocksDB stops at the range's end instead of wading through tombstones past
      // it.
      end = new Slice(to);
      bounded = new ReadOptions(view.options).setIterateUpperBound(end).setAutoPrefixMode(true);
      rows = rocks.newIterator(bounded);
      rows.seek(from);
    }

    /** The key at hand, without its shard, or null at the end. */
    byte @Nullable [] key() throws IOException {
      if (rows.isValid()) {
        byte[] row = rows.key();
        return Arrays.copyOfRange(row, SHARD_BYTES, row.length);
      }
      try {
        rows.status();
        return null;
      } catch (RocksDBException e) {
        throw readFailure(e);
      }
    }

    /** Returns the value at hand, and moves on. */
    byte[] take() {
      byte[] value = rows.value();
      rows.next();
      return value;
    }

    @Override
    public void close() {
      rows.close();
      bounded.close();
      end.close();
    }
  }
}
