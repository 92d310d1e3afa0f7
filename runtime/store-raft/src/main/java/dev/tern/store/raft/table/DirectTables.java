package dev.tern.store.raft.table;

import dev.tern.api.View;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store.Entry;
import dev.tern.core.store.Store.Page;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Writes each entry to RocksDB as it is applied. A writer does not see its own entry's writes. */
public final class DirectTables implements Tables {
  private record Advance(int shard, ShardState state) {}

  private final RocksDatabase database;
  private final AppliedState progress;
  private final WriteBatch rows = new WriteBatch();

  public DirectTables(Path folder, BlockCache cache, long memoryBytes) throws IOException {
    database = new RocksDatabase(folder, cache, memoryBytes / 2, Compaction.LEVELED, false);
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
    rows.clear();
    RowWriter writer = new RowWriter();
    T result = changes.make(writer);
    writer.put(AppliedState.indexRow(index));
    try {
      database.write(rows);
    } catch (RocksDBException e) {
      throw RocksDatabase.failure(e);
    }
    writer.advances.forEach(advance -> progress.publish(advance.shard(), advance.state()));
    progress.publishIndex(index);
    return result;
  }

  @Override
  public ShardState state(int shard) {
    return progress.state(shard);
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) throws IOException {
    return database.get(database.latest(), RocksDatabase.rowKey(shard, key));
  }

  @Override
  public Page scan(int shard, byte[] from, byte[] to, int maxBytes) throws IOException {
    return database.page(database.latest(), shard, from, to, maxBytes);
  }

  @Override
  public View pin() {
    RocksView view = new RocksView(database, progress);
    view.pinNow();
    return view;
  }

  @Override
  public void checkpoint(Path folder) throws IOException {
    database.checkpoint(folder);
  }

  @Override
  public void compact(int shard) throws IOException {
    database.compact(shard);
  }

  @Override
  public void hurry() {
    database.cancelCompacting();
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
  public void close() {
    rows.close();
    database.close();
  }

  private final class RowWriter implements Writer {
    private final List<Advance> advances = new ArrayList<>();
    private int shard;

    @Override
    public void fence(int fenced, ShardState state) {
      put(AppliedState.stateRow(fenced, state));
      // A private row may have been written to the shard under its old state.
      advances.removeIf(it -> it.shard() == fenced);
      progress.publish(fenced, state);
    }

    @Override
    public void reset(int moved, ShardState state) {
      put(AppliedState.stateRow(moved, state));
      progress.reset(moved, state);
    }

    @Override
    public void batch(int next, ShardState state) {
      shard = next;
      put(AppliedState.stateRow(shard, state));
      advances.add(new Advance(shard, state));
    }

    @Override
    public void write(
        Operation operation, byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
      byte[] value = Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength);
      add(operation, RocksDatabase.rowKey(shard, bytes, keyAt, keyLength), value);
    }

    private void put(Entry row) {
      add(Operation.PUT, row.key(), row.value());
    }

    private void add(Operation operation, byte[] key, byte[] value) {
      try {
        switch (operation) {
          case PUT -> rows.put(key, value);
          case APPEND -> rows.merge(key, value);
          case DELETE -> rows.delete(key);
          case PUT_STAGED -> throw new IllegalArgumentException("tables take no staged values");
        }
      } catch (RocksDBException e) {
        throw new UncheckedIOException(RocksDatabase.failure(e));
      }
    }
  }
}
