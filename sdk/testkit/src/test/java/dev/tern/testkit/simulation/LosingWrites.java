package dev.tern.testkit.simulation;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** A store that never gets certain writes, as if the host had forgotten to make them. */
final class LosingWrites extends ForwardingStore {
  private record Batch(int shard, long epoch, int token, long sequence, Output writes) {}

  private final BiPredicate<byte[], byte[]> lost;

  /** {@code lost} is given the key and value of each put and append. */
  LosingWrites(Store store, BiPredicate<byte[], byte[]> lost) {
    super(store);
    this.lost = lost;
  }

  @Override
  public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
    List<Batch> batches = new ArrayList<>();
    commit.accept(
        new Commit.Visitor() {
          @Override
          public boolean batch(int shard, long epoch, int token, long sequence) {
            return batches.add(new Batch(shard, epoch, token, sequence, new Output()));
          }

          @Override
          public void write(
              Commit.Operation operation,
              byte[] bytes,
              int keyAt,
              int keyLength,
              int valueAt,
              int valueLength) {
            byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
            byte[] value = Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength);
            boolean lose = operation != Commit.Operation.DELETE && lost.test(key, value);
            Commit.addWrite(
                batches.getLast().writes(),
                lose ? Commit.Operation.DELETE : operation,
                key,
                value,
                lose ? 0 : valueLength);
          }
        });
    Output rest = new Output();
    batches.forEach(
        it ->
            Commit.addBatch(rest, it.shard(), it.epoch(), it.token(), it.sequence(), it.writes()));
    super.commit(group, new Commit(rest.toBytes()), done);
  }
}
