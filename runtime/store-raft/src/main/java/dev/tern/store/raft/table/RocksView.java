package dev.tern.store.raft.table;

import static java.util.Objects.requireNonNull;

import dev.tern.core.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A view that is a snapshot of RocksDB, which may be taken only once the rows have got there. */
final class RocksView implements Tables.View {
  private final RocksDatabase database;
  private final List<ShardState> states;
  private volatile RocksDatabase.@Nullable View rows;
  private boolean closed;

  RocksView(RocksDatabase database, AppliedState progress) {
    this.database = database;
    states = IntStream.range(0, AppliedState.SHARDS).mapToObj(progress::state).toList();
  }

  /** Says that the database has exactly the rows of this view. */
  synchronized void pinNow() {
    if (!closed) {
      rows = database.pinUncached();
    }
  }

  @Override
  public boolean isReady() {
    return rows != null;
  }

  @Override
  public ShardState state(int shard) {
    return states.get(shard);
  }

  @Override
  public Store.Page scan(int shard, byte[] from, byte[] to, int maxBytes) throws IOException {
    return database.page(requireNonNull(rows), shard, from, to, maxBytes);
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (rows instanceof RocksDatabase.View pinned) {
      rows = null;
      database.release(pinned);
    }
  }
}
