package dev.tern.core.shard;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/**
 * A Bloom filter that grows with its keys, so that it stays about as exact however many there are.
 * When a stage is full another is added, as large as all before it. Nothing is ever copied, so
 * growing does not stop the loop.
 */
public final class BloomFilter {
  /** This bounds the allocation of one turn, and the room that is taken but not yet used. */
  private static final int LARGEST_STAGE_KEYS = 1 << 22;

  private int firstStageKeys;
  private final int bitsAKey;
  private final int probes;
  private final List<long[]> stages = new ArrayList<>();
  private long keys;
  private long capacity;

  BloomFilter(int firstStageKeys, int bitsAKey, int probes) {
    this.firstStageKeys = firstStageKeys;
    this.bitsAKey = bitsAKey;
    this.probes = probes;
  }

  /** About 1 mistake in a million for each stage, for 4 to 8 bytes a key. */
  public static BloomFilter ofFewMistakes(int firstStageKeys) {
    return new BloomFilter(firstStageKeys, 32, 12);
  }

  public static long hash(byte[] key) {
    long hash = key.length;
    for (byte b : key) {
      hash = (hash ^ hash >>> 32 ^ b) * 0x9E3779B97F4A7C15L;
    }
    return hash;
  }

  /** Call it while empty. The first stage is then no larger than all of the other's. */
  void sizeLike(BloomFilter other) {
    long wanted = Math.min(other.keys + other.keys / 8, other.capacity);
    firstStageKeys = Math.clamp(wanted, firstStageKeys, LARGEST_STAGE_KEYS);
  }

  boolean isEmpty() {
    return keys == 0;
  }

  public long sizeBytes() {
    return capacity * bitsAKey / Byte.SIZE;
  }

  /** A key that is added again takes no more room. Returns whether the filter outgrew a stage. */
  public boolean add(long hash) {
    if (mayContain(hash)) {
      return false;
    }
    boolean full = keys++ == capacity;
    if (full) {
      int more = Math.clamp(capacity, firstStageKeys, LARGEST_STAGE_KEYS);
      stages.add(new long[Math.ceilDiv(more * bitsAKey, Long.SIZE)]);
      capacity += more;
    }
    overfill(hash);
    return full && stages.size() > 1;
  }

  /** Whether it has a stage, and the next key would add another. */
  public boolean full() {
    return keys == capacity && keys > 0;
  }

  /** Adds a key to the last stage without making room, at the price of more mistakes. */
  public void overfill(long hash) {
    long[] stage = stages.getLast();
    for (int probe = 0; probe < probes; probe++) {
      int bit = bit(hash, probe, stage);
      stage[bit >>> 6] |= 1L << bit;
    }
  }

  public boolean mayContain(long hash) {
    for (int i = stages.size() - 1; i >= 0; i--) {
      if (holds(stages.get(i), hash)) {
        return true;
      }
    }
    return false;
  }

  private boolean holds(long[] stage, long hash) {
    for (int probe = 0; probe < probes; probe++) {
      int bit = bit(hash, probe, stage);
      if ((stage[bit >>> 6] & 1L << bit) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int bit(long hash, int probe, long[] stage) {
    long mixed = HashCommon.murmurHash3(hash + probe * 0x9E3779B97F4A7C15L);
    return (int) Math.unsignedMultiplyHigh(mixed, (long) stage.length * Long.SIZE);
  }
}
