package dev.tern.store.raft.table;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.Store;
import dev.tern.core.store.Store.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The applied index and each shard's state: in memory, and as rows that sort after all the data.
 */
final class AppliedState {
  static final int SHARDS = Store.SYSTEM_SHARD + 1;

  private static final int TABLE = 256 * RocksDatabase.PARTS - 1;
  private static final byte[] INDEX_KEY = key(SHARDS);

  private final AtomicReferenceArray<ShardState> states = new AtomicReferenceArray<>(SHARDS);
  private volatile long appliedIndex;

  /** A shard that is not fenced may then have an older row to replace. */
  private volatile boolean wasReset;

  AppliedState(RocksDatabase database) throws IOException {
    for (int shard = 0; shard < SHARDS; shard++) {
      byte[] row = database.get(database.latest(), key(shard));
      states.set(shard, row == null ? ShardState.UNFENCED : readState(new Input(row)));
    }
    byte[] row = database.get(database.latest(), INDEX_KEY);
    appliedIndex = row == null ? 0 : new Input(row).readLong();
  }

  ShardState state(int shard) {
    return states.get(shard);
  }

  void publish(int shard, ShardState state) {
    ShardState before = states.get(shard);
    Check.that(state.epoch() >= before.epoch(), "a shard's epoch fell");
    Check.that(
        state.epoch() > before.epoch() || state.sequence() >= before.sequence(),
        "a shard's sequence fell within an epoch");
    states.set(shard, state);
  }

  void reset(int shard, ShardState state) {
    states.set(shard, state);
    wasReset = true;
  }

  long appliedIndex() {
    return appliedIndex;
  }

  void publishIndex(long index) {
    appliedIndex = index;
  }

  /** All of it, in key order. */
  List<Entry> rows() {
    List<Entry> rows = new ArrayList<>();
    for (int shard = 0; shard < SHARDS; shard++) {
      if (state(shard).epoch() > 0 || wasReset) {
        rows.add(stateRow(shard, state(shard)));
      }
    }
    rows.add(indexRow(appliedIndex));
    return rows;
  }

  /** Whether the database is at the index of these {@link #rows}. */
  static boolean isStored(List<Entry> rows, RocksDatabase database) throws IOException {
    return Arrays.equals(database.get(database.latest(), INDEX_KEY), rows.getLast().value());
  }

  static Entry stateRow(int shard, ShardState state) {
    Output value = new Output(28);
    value.writeLong(state.epoch()).writeLong(state.assignment()).writeLong(state.sequence());
    return new Entry(key(shard), value.writeInt(state.token()).array());
  }

  static Entry indexRow(long index) {
    return new Entry(INDEX_KEY, new Output(8).writeLong(index).array());
  }

  /** Up to disk format 8 the row had no token. */
  private static ShardState readState(Input in) {
    return new ShardState(
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.remaining() > 0 ? in.readInt() : EpochToken.NONE);
  }

  private static byte[] key(int number) {
    return RocksDatabase.rowKey(TABLE, new byte[] {(byte) (number >> 8), (byte) number});
  }
}
