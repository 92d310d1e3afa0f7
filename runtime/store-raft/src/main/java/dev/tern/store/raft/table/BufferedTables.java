package dev.tern.store.raft.table;

import dev.tern.api.View;
import dev.tern.api.spi.Input;
import dev.tern.core.Check;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store;
import dev.tern.core.store.Store.Entry;
import dev.tern.core.store.Store.Page;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Gathers writes in an {@link Memtable}. When that is full, or a checkpoint is due, it is frozen,
 * and a background thread folds it into RocksDB as one sorted run while a new one fills. A crash
 * loses both, and the log is replayed from the index that the last fold stored.
 *
 * <p>A writer waits only if the overlays together fill their memory before a fold ends. It sees its
 * own writes at once. A fold that fails leaves its overlay frozen, and the next to need it tries
 * again.
 *
 * <p>A view freezes the overlay early, behind any that is being folded, and is ready after its
 * fold.
 */
public final class BufferedTables implements Tables {
  /**
   * What a reader looks through, newest first. The base is pinned from before the fold, or an
   * append would be seen twice: frozen, and folded.
   */
  private record Layers(Memtable open, List<Frozen> frozen, RocksDatabase.View base) {
    /** The change that the frozen overlays make to a key, over its value in the base. */
    byte @Nullable [] over(int shard, byte[] key, byte @Nullable [] beneath) {
      byte[] value = beneath;
      for (Frozen each : frozen.reversed()) {
        value = KeyChange.over(each.rows.get(shard, key), value);
      }
      return value;
    }

    long bytes() {
      long bytes = open.bytes();
      for (Frozen each : frozen) {
        bytes += each.rows.bytes();
      }
      return bytes;
    }
  }

  /** An overlay that waits for its fold, with the view of that moment if one was asked for. */
  private static final class Frozen {
    final Memtable rows;
    final List<Entry> progress;
    final long spanNanos;
    final @Nullable RocksView view;
    boolean tried;
    private volatile @Nullable Listing listed;

    Frozen(Memtable rows, List<Entry> progress, long spanNanos, @Nullable RocksView view) {
      this.rows = rows;
      this.progress = progress;
      this.spanNanos = spanNanos;
      this.view = view;
    }

    /** To list a range reads all of the shard's keys, so the pages of one scan share a listing. */
    List<byte[]> keys(int shard, byte[] from, byte[] to) {
      if (listed instanceof Listing last
          && last.shard == shard
          && Arrays.equals(last.to, to)
          && Arrays.compareUnsigned(last.from, from) <= 0) {
        int at = Collections.binarySearch(last.keys, from, Arrays::compareUnsigned);
        return last.keys.subList(at < 0 ? -at - 1 : at, last.keys.size());
      }
      List<byte[]> keys = rows.rows(shard, from, to).stream().map(Memtable.Row::key).toList();
      if (keys.size() >= LEAST_KEYS_TO_KEEP) {
        listed = new Listing(shard, from.clone(), to.clone(), keys);
      }
      return keys;
    }
  }

  private record Listing(int shard, byte[] from, byte[] to, List<byte[]> keys) {}

  /** What a base has under a key of the system shard. A base never changes. */
  private record SystemRow(RocksDatabase.View base, byte[] key, byte @Nullable [] value) {}

  private static final byte[] LOWEST_KEY = new byte[0];
  private static final long UNUSED_MEMTABLE_BYTES = 1 << 20;

  /**
   * A fold takes a third of the time that its overlay took to fill, but goes no slower than 8 MB/s.
   */
  private static final long FOLD_NANOS_A_BYTE = 125;

  private static final int MOST_KEPT_ROW_BYTES = 4096;

  private static final int KEYS_A_STEP = 256;

  /** So that the short scans of cold actors do not displace the listing of a long one. */
  private static final int LEAST_KEYS_TO_KEEP = 8;

  /** A {@link StoredKeyFilter} takes one part in so many of the memory. */
  private static final int FILTER_PARTS = 4;

  private final RocksDatabase database;
  private final StoredKeyFilter filter;
  private final AppliedState progress;
  private final SpaceSurvey survey;
  private final LongSupplier shareBytes;
  private final double overlayPart;
  private final SlabPool slabs = new SlabPool();

  private final MemtablePrefetch prefetch = new MemtablePrefetch(new Memtable(slabs));

  /** Held for an entry, so that overlays are frozen between entries. */
  private final Lock writing = new ReentrantLock();

  /** Held for a batch, and to read the open overlay. Never held while reading the disk. */
  private final Lock[] shardLocks = new Lock[AppliedState.SHARDS];

  /** Shared by readers, and taken whole to let go of a frozen overlay and its base. */
  private final ReadWriteLock reading = new ReentrantReadWriteLock();

  /** Changed only under this object's monitor, by the writer and by a fold. */
  private volatile Layers layers;

  private volatile @Nullable SystemRow lastSystemRow;
  private long openedNanos = System.nanoTime();

  /** Set once half an entry is in the open overlay, which must then never be folded. */
  private volatile boolean halfApplied;

  /** Whether someone will soon be waiting for the fold under way. */
  private volatile boolean foldUrgent;

  private volatile boolean closing;

  /** The latest fold, which completes with its failure if it has one. */
  private volatile CompletableFuture<@Nullable IOException> fold =
      CompletableFuture.completedFuture(null);

  public BufferedTables(Path folder, BlockCache cache, long memoryBytes, Compaction compaction)
      throws IOException {
    this(folder, cache, () -> memoryBytes, compaction);
  }

  /** With memory that changes as the node's other replicas come and go. */
  public BufferedTables(
      Path folder, BlockCache cache, LongSupplier shareBytes, Compaction compaction)
      throws IOException {
    database = new RocksDatabase(folder, cache, UNUSED_MEMTABLE_BYTES, compaction, true);
    // A little different on each replica, so that they do not all fold at the same entry.
    overlayPart = ThreadLocalRandom.current().nextDouble(0.6, 0.67);
    boolean filtered = compaction == Compaction.TIERED;
    filter = new StoredKeyFilter(database, filtered ? shareBytes.getAsLong() / FILTER_PARTS : 0);
    this.shareBytes = shareBytes;
    survey = new SpaceSurvey(this, database);
    Arrays.setAll(shardLocks, shard -> new ReentrantLock());
    layers = new Layers(new Memtable(slabs), List.of(), database.pin());
    try {
      progress = new AppliedState(database);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  @Override
  public long appliedIndex() {
    return progress.appliedIndex();
  }

  @Override
  public <T> T apply(long index, Changes<T> changes) throws IOException {
    writing.lock();
    try {
      requireWholeEntries();
      long heldBytes = layers.bytes();
      long memoryBytes = shareBytes.getAsLong() - filter.bytes();
      if (layers.open().bytes() >= memoryBytes * overlayPart || heldBytes >= memoryBytes) {
        retryFailedFold();
        awaitFold();
        freeze(null);
      } else if (heldBytes >= memoryBytes * 15 / 16 && !foldUrgent) {
        foldUrgent = true;
      }
      OverlayWriter writer = new OverlayWriter(layers.open());
      boolean whole = false;
      try {
        T result = changes.make(writer);
        progress.publishIndex(index);
        whole = true;
        return result;
      } finally {
        halfApplied = !whole;
        writer.endBatch();
      }
    } finally {
      writing.unlock();
    }
  }

  @Override
  public ShardState state(int shard) {
    return progress.state(shard);
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) throws IOException {
    reading.readLock().lock();
    try {
      Layers seen = layers;
      KeyChange newer;
      shardLocks[shard].lock();
      try {
        newer = seen.open().get(shard, key);
      } finally {
        shardLocks[shard].unlock();
      }
      if (!KeyChange.showsThrough(newer)) {
        return KeyChange.over(newer, null);
      }
      return KeyChange.over(newer, getBelowOpen(seen, 0, shard, key));
    } finally {
      reading.readLock().unlock();
    }
  }

  private byte @Nullable [] getBelowOpen(Layers seen, int depth, int shard, byte[] key)
      throws IOException {
    if (depth == seen.frozen().size()) {
      return filter.rulesOut(shard, key) ? null : getBeneath(seen.base(), shard, key);
    }
    KeyChange change = seen.frozen().get(depth).rows.get(shard, key);
    return KeyChange.over(
        change, KeyChange.showsThrough(change) ? getBelowOpen(seen, depth + 1, shard, key) : null);
  }

  /** Each entry asks for a row of the system shard that most groups never write. */
  private byte @Nullable [] getBeneath(RocksDatabase.View base, int shard, byte[] key)
      throws IOException {
    boolean system = shard == Store.SYSTEM_SHARD;
    if (system
        && lastSystemRow instanceof SystemRow last
        && last.base.equals(base)
        && Arrays.equals(last.key, key)) {
      return last.value == null ? null : last.value.clone();
    }
    byte[] value = database.get(base, RocksDatabase.rowKey(shard, key));
    if (system && (value == null || value.length <= MOST_KEPT_ROW_BYTES)) {
      lastSystemRow = new SystemRow(base, key.clone(), value == null ? null : value.clone());
    }
    return value;
  }

  @Override
  public Page scan(int shard, byte[] from, byte[] to, int maxBytes) throws IOException {
    reading.readLock().lock();
    try {
      return merge(layers, shard, from, to, maxBytes);
    } finally {
      reading.readLock().unlock();
    }
  }

  private Page merge(Layers seen, int shard, byte[] from, byte[] to, int maxBytes)
      throws IOException {
    try (RocksDatabase.Cursor base = database.scan(seen.base(), shard, from, to)) {
      NavigableMap<byte[], KeyChange> newer = copyPage(seen.open(), shard, from, to, maxBytes);
      NavigableSet<byte[]> changed = new TreeSet<>(newer.navigableKeySet());
      for (Frozen frozen : seen.frozen()) {
        changed.addAll(frozen.keys(shard, from, to));
      }
      PageBuilder page = new PageBuilder(maxBytes);
      byte[] stored = base.key();
      while (!page.full() && (stored != null || !changed.isEmpty())) {
        if (stored != null) {
          changed.add(stored);
        }
        byte[] key = changed.removeFirst();
        byte[] value = null;
        if (Arrays.equals(key, stored)) {
          value = base.take();
          stored = base.key();
        }
        value = KeyChange.over(newer.get(key), seen.over(shard, key, value));
        if (value != null) {
          page.add(key, value);
        }
      }
      return page.build();
    }
  }

  /**
   * The first changes of a range, as of one instant: all of them, or enough to fill the page alone.
   */
  private NavigableMap<byte[], KeyChange> copyPage(
      Memtable open, int shard, byte[] from, byte[] to, int maxBytes) {
    NavigableMap<byte[], KeyChange> changes = new TreeMap<>(Arrays::compareUnsigned);
    PageBuilder live = new PageBuilder(maxBytes);
    shardLocks[shard].lock();
    try {
      for (Memtable.Row row : open.rows(shard, from, to)) {
        if (live.full()) {
          break;
        }
        KeyChange change = open.changeOf(shard, row);
        changes.put(row.key(), change);
        if (change.operation() != Operation.DELETE) {
          live.add(row.key(), change.value());
        }
      }
      return changes;
    } finally {
      shardLocks[shard].unlock();
    }
  }

  @Override
  public View pin() {
    writing.lock();
    try {
      RocksView view = new RocksView(database, progress);
      freeze(view);
      return view;
    } finally {
      writing.unlock();
    }
  }

  @Override
  public void checkpoint(Path folder) throws IOException {
    flush();
    database.checkpoint(folder);
  }

  @Override
  public void flush() throws IOException {
    retryFailedFold();
    awaitFold();
    writing.lock();
    try {
      // A fold that began since the wait has all that was applied before it.
      if (fold.isDone()) {
        awaitFold();
        freeze(null);
      }
    } finally {
      writing.unlock();
    }
    awaitFold();
  }

  @Override
  public void compact(int shard) throws IOException {
    flush();
    database.compact(shard);
  }

  @Override
  public boolean mayReclaim() {
    return survey.isDue();
  }

  @Override
  public boolean reclaim() throws IOException {
    boolean wasteful = survey.findsWaste();
    if (wasteful) {
      flush();
      database.compactAll();
    }
    return wasteful;
  }

  @Override
  public List<Path> files() {
    return database.files();
  }

  @Override
  public void verify(Path file) throws IOException {
    SortedFiles.verify(file);
  }

  @Override
  public long sizeBytes() {
    return database.dataBytes();
  }

  @Override
  public void hurry() {
    closing = true;
    database.cancelCompacting();
  }

  @Override
  public void close() {
    hurry();
    fold.join();
    filter.close();
    database.release(layers.base());
    database.close();
    slabs.close();
  }

  private void awaitFold() throws IOException {
    requireWholeEntries();
    if (fold.join() instanceof IOException failure) {
      throw failure;
    }
  }

  private void requireWholeEntries() throws IOException {
    if (halfApplied) {
      throw new IOException("an entry was left half applied");
    }
  }

  private void retryFailedFold() {
    writing.lock();
    try {
      if (fold.isDone() && fold.join() != null) {
        startFold();
      }
    } finally {
      writing.unlock();
    }
  }

  private void freeze(@Nullable RocksView view) {
    Check.that(!halfApplied, "half an entry would be folded");
    long filledInNanos = System.nanoTime() - openedNanos;
    openedNanos += filledInNanos;
    Memtable rows = layers.open();
    long spanNanos = Math.min(filledInNanos / 3, rows.bytes() * FOLD_NANOS_A_BYTE);
    Frozen newest = new Frozen(rows, progress.rows(), spanNanos, view);
    synchronized (this) {
      List<Frozen> frozen = Stream.concat(Stream.of(newest), layers.frozen().stream()).toList();
      layers = new Layers(new Memtable(slabs), frozen, layers.base());
    }
    foldUrgent = false;
    startFold();
  }

  private void startFold() {
    fold =
        fold.thenApplyAsync(
            _ -> foldAll(),
            task -> Thread.ofPlatform().daemon().name("tern-store-fold").start(task));
  }

  private @Nullable IOException foldAll() {
    try {
      while (!layers.frozen().isEmpty()) {
        foldOldest(layers);
      }
      return null;
    } catch (IOException e) {
      return e;
    } catch (RuntimeException e) {
      return new IOException("a fold failed", e);
    }
  }

  private void foldOldest(Layers from) throws IOException {
    Frozen oldest = from.frozen().getLast();
    boolean again = oldest.tried;
    oldest.tried = true;
    WriteThrottle trickle =
        new WriteThrottle(again ? 0 : oldest.spanNanos, () -> foldUrgent || closing);
    // It may have failed after its run was added, and a second would double every append.
    if (!again || !AppliedState.isStored(oldest.progress, database)) {
      database.ingest(rows -> writeRun(oldest.rows, oldest.progress, rows, trickle));
    }
    Check.that(AppliedState.isStored(oldest.progress, database), "a fold did not store its index");
    filter.folded(oldest.rows.keyCount());
    if (oldest.view != null) {
      oldest.view.pinNow();
    }
    RocksDatabase.View base = database.pin();
    reading.writeLock().lock();
    try {
      synchronized (this) {
        List<Frozen> left = layers.frozen().subList(0, layers.frozen().size() - 1);
        layers = new Layers(layers.open(), List.copyOf(left), base);
      }
    } finally {
      reading.writeLock().unlock();
    }
    database.release(from.base());
    oldest.rows.release();
  }

  private void writeRun(
      Memtable frozen, List<Entry> progressRows, RocksDatabase.Rows rows, WriteThrottle trickle)
      throws RocksDBException {
    long keys = frozen.keyCount();
    long written = 0;
    for (int part = 0; part < RocksDatabase.PARTS; part++) {
      for (int shard = part; shard < AppliedState.SHARDS; shard += RocksDatabase.PARTS) {
        prefetch.touched = frozen.prefetch(shard);
        for (Memtable.Row row : frozen.rows(shard, LOWEST_KEY, null)) {
          if (++written % KEYS_A_STEP == 0) {
            trickle.reach((double) written / keys);
          }
          KeyChange change = frozen.changeOf(shard, row);
          byte[] key = RocksDatabase.rowKey(shard, row.key());
          // A key that came and went since the last fold leaves no tombstone for scans to step
          // over. To ask costs a tenth as much here, many at a time, as it does at the delete.
          if (change.operation() != Operation.DELETE || database.mayHold(key)) {
            filter.add(shard, row.key());
            rows.add(change.operation(), key, change.value());
          }
        }
      }
    }
    for (Entry row : progressRows) {
      rows.add(Operation.PUT, row.key(), row.value());
    }
  }

  private final class OverlayWriter implements Writer {
    private static final int NO_SHARD = -1;

    private final Memtable overlay;
    private int shard = NO_SHARD;

    OverlayWriter(Memtable overlay) {
      this.overlay = overlay;
    }

    @Override
    public void prefetch(Input commit) {
      prefetch.prefetch(overlay, commit);
    }

    @Override
    public void fence(int fenced, ShardState state) {
      progress.publish(fenced, state);
    }

    @Override
    public void reset(int refilled, ShardState state) {
      progress.reset(refilled, state);
    }

    @Override
    @SuppressWarnings("LockNotBeforeTry") // The batch outlives this call; apply ends it.
    public void batch(int next, ShardState state) {
      endBatch();
      shardLocks[next].lock();
      shard = next;
      // Early, but a reader that acts on it must then wait for the lock.
      progress.publish(shard, state);
    }

    @Override
    public void write(
        Operation operation, byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
      overlay.write(shard, operation, bytes, keyAt, keyLength, valueAt, valueLength);
    }

    @Override
    public void endBatch() {
      if (shard != NO_SHARD) {
        shardLocks[shard].unlock();
        shard = NO_SHARD;
      }
    }
  }
}
