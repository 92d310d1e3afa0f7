package dev.tern.store.raft.table;

import dev.tern.core.store.Commit.Operation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Recent writes, which readers see as one {@link KeyChange} a key. They lie outside the heap, so
 * the garbage collector sees a few arrays for each shard however many there are.
 *
 * <p>One thread writes. Others may read any shard that it is not writing.
 */
final class Memtable {
  /** What was written before a memtable. */
  interface Beneath {
    /** As {@link ShardWrites.Beneath}. It must wait for no reader. */
    boolean surelyLacks(Memtable above, int shard, byte[] key, boolean likely);
  }

  /** To pack more would hold the writer up for too long. */
  private static final int MOST_PACKED_KEYS = 32_768;

  private static final int MOST_PACKED_BYTES = 16 << 20;

  private final ShardWrites[] shards = new ShardWrites[AppliedState.SHARDS];
  private final PagedBytes.Pages pages;
  private final byte[] scratch = new byte[ShardWrites.HEADER_BYTES];
  private final AtomicLong indexBytes = new AtomicLong();
  private final Beneath beneath;
  private final long shardBytes;

  /** Those that could not be packed. */
  private final BitSet dense = new BitSet();

  private long rowBytes;

  /**
   * @param shardBytes a shard that has more is packed, if most of its rows have been replaced
   */
  Memtable(SlabPool slabs, Beneath beneath, long shardBytes) {
    this.pages = new PagedBytes.Pages(slabs);
    this.beneath = beneath;
    this.shardBytes = shardBytes;
    Arrays.setAll(shards, this::blank);
  }

  void write(
      int shard,
      Operation operation,
      byte[] bytes,
      int keyAt,
      int keyLength,
      int valueAt,
      int length) {
    int kept = operation == Operation.DELETE ? 0 : length;
    shards[shard].write(scratch, operation, bytes, keyAt, keyLength, bytes, valueAt, kept);
    rowBytes += ShardWrites.HEADER_BYTES + keyLength + kept;
    if (shards[shard].bytes() > shardBytes && !dense.get(shard)) {
      pack(shard);
    }
  }

  /** Otherwise one busy actor would cause many small folds, and those cause merges. */
  private void pack(int shard) {
    ShardWrites loose = shards[shard];
    if (!loose.shrinksTo(MOST_PACKED_KEYS, Math.min(shardBytes / 2, MOST_PACKED_BYTES))) {
      dense.set(shard);
      return;
    }
    ShardWrites packed = blank(shard);
    for (byte[] key : loose.keys(new byte[0], null)) {
      KeyChange change = Objects.requireNonNull(loose.get(key));
      packed.write(
          scratch,
          change.operation(),
          key,
          0,
          key.length,
          change.value(),
          0,
          change.value().length);
    }
    shards[shard] = packed;
    rowBytes += packed.bytes() - loose.bytes();
    loose.free();
  }

  private ShardWrites blank(int shard) {
    return new ShardWrites(
        new PagedBytes(pages),
        (key, likely) -> beneath.surelyLacks(this, shard, key, likely),
        indexBytes::addAndGet);
  }

  ShardWrites of(int shard) {
    return shards[shard];
  }

  @Nullable KeyChange get(int shard, byte[] key) {
    return shards[shard].get(key);
  }

  /** A shard's changed keys in order, from {@code from} and below {@code to} if that is given. */
  List<byte[]> keys(int shard, byte[] from, byte @Nullable [] to) {
    List<byte[]> keys = shards[shard].keys(from, to);
    keys.sort(Arrays::compareUnsigned);
    return keys;
  }

  long rowBytes() {
    return rowBytes;
  }

  /** But for the unused end of each shard's last page. */
  long bytes() {
    return rowBytes + indexBytes.get();
  }

  void release() {
    pages.release();
  }
}
