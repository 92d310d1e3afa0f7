package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Commit.Operation;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the shards of one commit had staged before it, for its {@link Operation#PUT_STAGED}s. They
 * are read first, because a writer cannot read in the middle of a batch.
 */
final class StagedValues implements Commit.Visitor {
  private final Map<Integer, byte @Nullable []> byShard = new HashMap<>();
  private int shard;

  private StagedValues() {}

  /** Leaves the commit unread. */
  static StagedValues readFor(Input commit, Tables tables) throws IOException {
    StagedValues staged = new StagedValues();
    Commit.accept(new Input(commit.array(), commit.position(), commit.remaining()), staged);
    for (Map.Entry<Integer, byte @Nullable []> wanted : staged.byShard.entrySet()) {
      wanted.setValue(tables.get(wanted.getKey(), Commit.stagingKey()));
    }
    return staged;
  }

  /** Adds what a shard had staged to the value of the key that lies in {@code bytes}. */
  void appendTo(Tables.Writer writer, int ofShard, byte[] bytes, int keyAt, int keyLength) {
    if (byShard.get(ofShard) instanceof byte[] value) {
      byte[] row = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
      row = Arrays.copyOf(row, keyLength + value.length);
      System.arraycopy(value, 0, row, keyLength, value.length);
      writer.write(Operation.APPEND, row, 0, keyLength, keyLength, value.length);
    }
  }

  @Override
  public boolean batch(int next, long epoch, int token, long sequence) {
    shard = next;
    return true;
  }

  @Override
  public void write(
      Operation operation, byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
    if (operation == Operation.PUT_STAGED) {
      byShard.put(shard, null);
    }
  }
}
