package dev.tern.store.raft.table;

import dev.tern.core.store.Commit.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Recent writes, reduced to one {@link KeyChange} a key. Each shard has a hash table of plain
 * integers, and each key a chain outside the heap that holds it and its value, so the garbage
 * collector sees one array a shard however many keys there are.
 *
 * <p>One thread writes. Others may read any shard that it is not writing.
 */
final class Memtable {
  /** A changed key, and where its change is. */
  record Row(byte[] key, int slot) {}

  // A slot is six integers.
  private static final int HASH = 0;
  private static final int KEY_LENGTH_AND_OPERATION = 1;
  private static final int HEAD = 2;
  private static final int LAST = 3;
  private static final int SIZE = 4;
  private static final int KEY_PREFIX = 5;
  private static final int STRIDE = 6;

  /** No key has this hash. */
  private static final int VACANT = 0;

  private static final int FIRST_SLOTS = 16;
  private static final int OPERATION_BITS = 2;
  private static final Operation[] OPERATIONS = Operation.values();

  private final int[][] tables = new int[AppliedState.SHARDS][];
  private final int[] keyCounts = new int[AppliedState.SHARDS];
  private final OffHeapChains chains;

  /** Callers choose keys, and must not be able to choose ones that collide. */
  private final long seed = new SplittableRandom().nextLong();

  private long tableBytes;

  Memtable(SlabPool slabs) {
    chains = new OffHeapChains(slabs);
    Arrays.fill(tables, new int[STRIDE]);
  }

  void write(
      int shard,
      Operation operation,
      byte[] bytes,
      int keyAt,
      int keyLength,
      int valueAt,
      int length) {
    if ((keyCounts[shard] + 1) * 4L * STRIDE > tables[shard].length * 3L) {
      grow(shard);
    }
    int[] table = tables[shard];
    int hash = hash(bytes, keyAt, keyLength);
    int slot = find(table, hash, bytes, keyAt, keyLength);
    Operation net = operation;
    if (table[slot + HASH] == VACANT) {
      keyCounts[shard]++;
      table[slot + HASH] = hash;
      table[slot + KEY_PREFIX] = prefix(bytes, keyAt, keyLength);
      table[slot + HEAD] = chains.start();
      table[slot + LAST] = chains.write(table[slot + HEAD], 0, bytes, keyAt, keyLength);
      table[slot + SIZE] = keyLength;
    } else if (operation == Operation.APPEND && operation(table, slot) != Operation.APPEND) {
      net = Operation.PUT;
    }
    table[slot + KEY_LENGTH_AND_OPERATION] = keyLength << OPERATION_BITS | net.ordinal();

    boolean appends = operation == Operation.APPEND;
    int kept = appends ? table[slot + SIZE] : keyLength;
    int lastKept = appends ? table[slot + LAST] : chains.lastOf(table[slot + HEAD], keyLength);
    int added = operation == Operation.DELETE ? 0 : length;
    int last = chains.write(lastKept, kept, bytes, valueAt, added);
    chains.cut(last, table[slot + LAST]);
    table[slot + LAST] = last;
    table[slot + SIZE] = kept + added;
  }

  /** Reads the slots and chains that keys with these hashes have. The result means nothing. */
  int prefetch(int[] shards, int[] hashes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int[] table = tables[shards[i]];
      sum += table[home(table, hashes[i]) + KEY_PREFIX] + table[home(table, hashes[i]) + HASH];
    }
    for (int i = 0; i < count; i++) {
      int[] table = tables[shards[i]];
      int slot = home(table, hashes[i]);
      while (table[slot + HASH] != VACANT && table[slot + HASH] != hashes[i]) {
        slot = after(table, slot);
      }
      sum += prefetch(table, slot);
    }
    return sum;
  }

  /** The same, for all the keys of a shard. */
  int prefetch(int shard) {
    int sum = 0;
    for (int slot = 0; slot < tables[shard].length; slot += STRIDE) {
      sum += prefetch(tables[shard], slot);
    }
    return sum;
  }

  private int prefetch(int[] table, int slot) {
    return table[slot + HASH] == VACANT
        ? 0
        : chains.prefetch(table[slot + HEAD]) + chains.prefetch(table[slot + LAST]);
  }

  @Nullable KeyChange get(int shard, byte[] key) {
    int[] table = tables[shard];
    int slot = find(table, hash(key, 0, key.length), key, 0, key.length);
    return table[slot + HASH] == VACANT ? null : changeAt(table, slot);
  }

  /** For a row of a shard that has not been written since it was listed. */
  KeyChange changeOf(int shard, Row row) {
    return changeAt(tables[shard], row.slot);
  }

  private KeyChange changeAt(int[] table, int slot) {
    int keyLength = keyLength(table, slot);
    byte[] value = chains.read(table[slot + HEAD], keyLength, table[slot + SIZE] - keyLength);
    return new KeyChange(operation(table, slot), value);
  }

  /** A shard's changed keys in order, from {@code from} and below {@code to} if that is given. */
  List<Row> rows(int shard, byte[] from, byte @Nullable [] to) {
    int[] table = tables[shard];
    int lowest = prefix(from, 0, from.length);
    int highest = to == null ? Integer.MAX_VALUE : prefix(to, 0, to.length);
    List<Row> rows = new ArrayList<>();
    for (int slot = 0; slot < table.length; slot += STRIDE) {
      int prefix = table[slot + KEY_PREFIX];
      if (table[slot + HASH] != VACANT && prefix >= lowest && prefix <= highest) {
        byte[] key = chains.read(table[slot + HEAD], 0, keyLength(table, slot));
        if (Arrays.compareUnsigned(key, from) >= 0
            && (to == null || Arrays.compareUnsigned(key, to) < 0)) {
          rows.add(new Row(key, slot));
        }
      }
    }
    rows.sort((one, other) -> Arrays.compareUnsigned(one.key, other.key));
    return rows;
  }

  long keyCount() {
    return Arrays.stream(keyCounts).asLongStream().sum();
  }

  long bytes() {
    return chains.bytes() + tableBytes;
  }

  void release() {
    chains.release();
  }

  /** The key's slot, or the vacant one where it belongs. */
  private int find(int[] table, int hash, byte[] bytes, int keyAt, int keyLength) {
    int slot = home(table, hash);
    while (table[slot + HASH] != VACANT
        && !(table[slot + HASH] == hash
            && keyLength(table, slot) == keyLength
            && chains.startsWith(table[slot + HEAD], bytes, keyAt, keyLength))) {
      slot = after(table, slot);
    }
    return slot;
  }

  private void grow(int shard) {
    int[] old = tables[shard];
    int[] table = new int[Math.max(FIRST_SLOTS * STRIDE, old.length * 2)];
    for (int from = 0; from < old.length; from += STRIDE) {
      if (old[from + HASH] != VACANT) {
        int slot = home(table, old[from + HASH]);
        while (table[slot + HASH] != VACANT) {
          slot = after(table, slot);
        }
        System.arraycopy(old, from, table, slot, STRIDE);
      }
    }
    tableBytes += (long) (table.length - old.length) * Integer.BYTES;
    tables[shard] = table;
  }

  private static int home(int[] table, int hash) {
    return ((hash >>> 1) & (table.length / STRIDE - 1)) * STRIDE;
  }

  private static int after(int[] table, int slot) {
    return slot + STRIDE == table.length ? 0 : slot + STRIDE;
  }

  private static int keyLength(int[] table, int slot) {
    return table[slot + KEY_LENGTH_AND_OPERATION] >>> OPERATION_BITS;
  }

  private static Operation operation(int[] table, int slot) {
    return OPERATIONS[table[slot + KEY_LENGTH_AND_OPERATION] & ((1 << OPERATION_BITS) - 1)];
  }

  /** A key's first four bytes, as a number that sorts as they do. It spares scans most chains. */
  private static int prefix(byte[] bytes, int at, int length) {
    int prefix = 0;
    for (int i = 0; i < Integer.BYTES; i++) {
      prefix = prefix << 8 | (i < length ? bytes[at + i] & 0xFF : 0);
    }
    return prefix ^ Integer.MIN_VALUE;
  }

  int hash(byte[] bytes, int at, int length) {
    return (int) KeyHash.of(seed, bytes, at, length) | 1;
  }
}
