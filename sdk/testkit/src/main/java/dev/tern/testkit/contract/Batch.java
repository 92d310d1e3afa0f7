package dev.tern.testkit.contract;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.EpochToken;

/** One shard's batch, for tests. In its keys and values, each character stands for one byte. */
public final class Batch {
  private final int shard;
  private final long epoch;
  private final int token;
  private final long sequence;
  private final Output writes;

  /** One that bears no token. */
  public Batch(int shard, long epoch, long sequence) {
    this(shard, epoch, EpochToken.NONE, sequence, new Output());
  }

  private Batch(int shard, long epoch, int token, long sequence, Output writes) {
    this.shard = shard;
    this.epoch = epoch;
    this.token = token;
    this.sequence = sequence;
    this.writes = writes;
  }

  /** The same batch with this token. */
  public Batch bearing(int ownersToken) {
    return new Batch(shard, epoch, ownersToken, sequence, writes);
  }

  long epoch() {
    return epoch;
  }

  public static Commit commitOf(Batch... batches) {
    Output commit = new Output();
    for (Batch batch : batches) {
      Commit.addBatch(commit, batch.shard, batch.epoch, batch.token, batch.sequence, batch.writes);
    }
    return new Commit(commit.toBytes());
  }

  public static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  public static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  public int shard() {
    return shard;
  }

  public Batch put(String key, String value) {
    return add(Operation.PUT, key, value);
  }

  public Batch append(String key, String value) {
    return add(Operation.APPEND, key, value);
  }

  public Batch putStaged(String key, String start) {
    return add(Operation.PUT_STAGED, key, start);
  }

  public Batch delete(String key) {
    return add(Operation.DELETE, key, "");
  }

  private Batch add(Operation operation, String key, String value) {
    Commit.addWrite(writes, operation, bytes(key), bytes(value), value.length());
    return this;
  }
}
