package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.LogVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of a log, without the writes that later ones replace. Whoever applies them
 * all ends with the same rows, whatever its shards' epochs and sequences were. The rows on the way
 * may never have been, so each entry is given the needs of them all.
 */
public final class PrunedSpan {
  /** About what an entry, a batch or a write takes here, beside its bytes. */
  private static final int PART_BYTES = 48;

  private static final ByteBuffer STAGING_KEY = ByteBuffer.wrap(Commit.stagingKey());

  private record PrunedEntry(long position, byte[] head, List<PrunedBatch> batches) {}

  private record PrunedBatch(int shard, long epoch, int token, long sequence, List<Write> writes) {}

  /** It is kept while a row, or another write that is kept, is made of it. */
  private static final class Write {
    final Operation operation;
    final byte[] key;
    final @Nullable Write madeOf;
    byte @Nullable [] value;
    int users = 1;

    Write(Operation operation, byte[] key, byte[] value, @Nullable Write madeOf) {
      this.operation = operation;
      this.key = key;
      this.value = value;
      this.madeOf = madeOf;
    }
  }

  /**
   * Batches of one shard that follow each other under one owner. A store skips stale, early and
   * repeated batches, but if it applies one of a chain, it applies the rest.
   */
  private static final class Chain {
    final Map<ByteBuffer, Write> latest = new HashMap<>();
    long epoch;
    int token;
    long sequence;
  }

  private final List<PrunedEntry> entries = new ArrayList<>();
  private final Map<Integer, Chain> chains = new HashMap<>();
  private LogVector needs = LogVector.NONE;
  private long keptBytes;

  /** Adds the next entry. For {@code commitAt}, see {@link ShippedLog#commitAt}. */
  public void add(ShippedEntry entry, LogVector itsNeeds, int commitAt) {
    byte[] bytes = entry.bytes();
    if (commitAt == bytes.length) {
      chains.clear(); // It may end their epochs, or copy their rows.
    }
    PrunedEntry pruned =
        new PrunedEntry(entry.position(), Arrays.copyOf(bytes, commitAt), new ArrayList<>());
    Reader reader = new Reader(pruned.batches());
    Commit.accept(new Input(bytes, commitAt, bytes.length - commitAt), reader);
    reader.endBatch();
    entries.add(pruned);
    needs = needs.merge(itsNeeds);
    keptBytes += PART_BYTES + commitAt;
  }

  /** About what it holds in memory, which is more than its entries will weigh. */
  long keptBytes() {
    return keptBytes;
  }

  /** What all its entries need. */
  LogVector needs() {
    return needs;
  }

  public List<ShippedEntry> entries() {
    List<ShippedEntry> all = new ArrayList<>(entries.size());
    Output bytes = new Output();
    Output writes = new Output();
    for (PrunedEntry entry : entries) {
      bytes.truncate(0).writeRaw(entry.head());
      for (PrunedBatch batch : entry.batches()) {
        writes.truncate(0);
        for (Write write : batch.writes()) {
          if (write.value instanceof byte[] value) {
            Commit.addWrite(writes, write.operation, write.key, value, value.length);
          }
        }
        Commit.addBatch(
            bytes, batch.shard(), batch.epoch(), batch.token(), batch.sequence(), writes);
      }
      all.add(new ShippedEntry(entry.position(), needs, bytes.toBytes()));
    }
    return all;
  }

  private static @Nullable Write use(@Nullable Write write) {
    if (write != null) {
      write.users++;
    }
    return write;
  }

  private void release(@Nullable Write write) {
    for (Write it = write; it != null && --it.users == 0; it = it.madeOf) {
      keptBytes -= it.value == null ? 0 : it.value.length;
      it.value = null;
    }
  }

  private final class Reader implements Commit.Visitor {
    private final List<PrunedBatch> batches;
    private Chain chain = new Chain();

    /** What the shard had staged before the batch at hand. */
    private @Nullable Write staged;

    Reader(List<PrunedBatch> batches) {
      this.batches = batches;
    }

    @Override
    public boolean batch(int shard, long epoch, int token, long sequence) {
      endBatch();
      batches.add(new PrunedBatch(shard, epoch, token, sequence, new ArrayList<>(0)));
      keptBytes += PART_BYTES;
      if (sequence == 0) {
        return false; // It only checks its epoch.
      }
      chain = chains.computeIfAbsent(shard, _ -> new Chain());
      if (epoch != chain.epoch || token != chain.token || sequence != chain.sequence + 1) {
        chain.latest.clear();
      }
      chain.epoch = epoch;
      chain.token = token;
      chain.sequence = sequence;
      staged = use(chain.latest.get(STAGING_KEY));
      return true;
    }

    @Override
    public void write(
        Operation operation, byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
      byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
      ByteBuffer row = ByteBuffer.wrap(key);
      Write madeOf =
          switch (operation) {
            case PUT, DELETE -> null;
            case APPEND -> chain.latest.get(row);
            case PUT_STAGED -> staged;
          };
      byte[] value = Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength);
      Write write = new Write(operation, key, value, use(madeOf));
      batches.getLast().writes().add(write);
      keptBytes += PART_BYTES + keyLength + valueLength;
      release(chain.latest.put(row, write));
    }

    void endBatch() {
      release(staged);
      staged = null;
    }
  }
}
