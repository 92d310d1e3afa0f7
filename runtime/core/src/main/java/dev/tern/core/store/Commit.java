package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * The batches of many shards of one store group, packed once by the host and then carried, logged
 * and replicated as they are. A shard appears at most once. A batch with no writes, whose sequence
 * is 0, only checks its epoch.
 *
 * @param unhurried says that it left on a long beat, so that the store may take a millisecond or
 *     two longer over it if that saves work. It is as durable as any other once it is confirmed.
 */
public record Commit(byte[] bytes, boolean unhurried) {
  public Commit(byte[] bytes) {
    this(bytes, false);
  }

  /** What a write does to its key. Ordinals are on disk. */
  public enum Operation {
    PUT,
    /** Adds to the end of the value; a missing value counts as empty. */
    APPEND,
    DELETE,
    /**
     * Puts the value, followed by what the shard held under {@link #stagingKey} before this batch.
     * Only for a store that {@linkplain Store#takesStagedValues takes it}.
     */
    PUT_STAGED
  }

  /** One with no batch. It changes no shard, but takes a place in its group's log. */
  public static Commit empty() {
    return new Commit(new byte[0]);
  }

  /** Where a shard gathers the end of a large value, over several batches. */
  public static byte[] stagingKey() {
    return new byte[] {'s'};
  }

  private static final Operation[] OPERATIONS = Operation.values();

  /** Walks a commit without copying it. */
  public interface Visitor {
    /** Starts a batch, and returns whether to visit its writes. */
    boolean batch(int shard, long epoch, int token, long sequence);

    /** One write, whose key and value lie in {@code bytes}. Later writes of a key win. */
    void write(
        Operation operation, byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength);
  }

  /** Adds a write to a batch's writes. */
  public static void addWrite(
      Output writes, Operation operation, byte[] key, byte[] value, int valueLength) {
    writes.writeByte(operation.ordinal()).writeBytes(key).writeBytes(value, 0, valueLength);
  }

  /** Adds a batch to a commit's bytes. */
  public static void addBatch(
      Output commit, int shard, long epoch, int token, long sequence, Output writes) {
    EpochToken.write(commit, shard, token).writeVarLong(epoch).writeVarLong(sequence);
    commit.writeBytes(writes.array(), 0, writes.size());
  }

  /** Adds one that bears no token. It is stale under any epoch that a {@link Store} grants. */
  public static void addBatch(Output commit, int shard, long epoch, long sequence, Output writes) {
    addBatch(commit, shard, epoch, EpochToken.NONE, sequence, writes);
  }

  /** Deals the batches out by their shards, and leaves out those whose part is negative. */
  public Map<Integer, Commit> split(IntUnaryOperator partOfShard) {
    Map<Integer, Output> packed = new TreeMap<>();
    for (Input in = new Input(bytes); in.remaining() > 0; ) {
      int start = in.position();
      int part = partOfShard.applyAsInt(skipBatch(in));
      if (part >= 0) {
        packed
            .computeIfAbsent(part, _ -> new Output())
            .writeRaw(bytes, start, in.position() - start);
      }
    }
    Map<Integer, Commit> parts = new TreeMap<>();
    packed.forEach((part, out) -> parts.put(part, new Commit(out.toBytes(), unhurried)));
    return parts;
  }

  public boolean allShards(IntPredicate test) {
    for (Input in = new Input(bytes); in.remaining() > 0; ) {
      if (!test.test(skipBatch(in))) {
        return false;
      }
    }
    return true;
  }

  /** Returns its shard. */
  private static int skipBatch(Input in) {
    int head = in.readVarInt();
    EpochToken.read(head, in);
    in.readVarLong();
    in.readVarLong();
    in.skip(in.readCount());
    return EpochToken.shardOf(head);
  }

  public void accept(Visitor visitor) {
    accept(new Input(bytes), visitor);
  }

  /** Walks a commit that lies inside something larger. */
  public static void accept(Input in, Visitor visitor) {
    byte[] bytes = in.array();
    while (in.remaining() > 0) {
      int head = in.readVarInt();
      int token = EpochToken.read(head, in);
      boolean wanted =
          visitor.batch(EpochToken.shardOf(head), in.readVarLong(), token, in.readVarLong());
      Input writes = in.readSlice();
      while (wanted && writes.remaining() > 0) {
        Operation operation = writes.readEnum(OPERATIONS);
        int keyLength = writes.readCount();
        int keyAt = writes.skip(keyLength);
        int valueLength = writes.readCount();
        visitor.write(operation, bytes, keyAt, keyLength, writes.skip(valueLength), valueLength);
      }
    }
  }
}
