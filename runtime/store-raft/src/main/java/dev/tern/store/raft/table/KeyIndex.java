package dev.tern.store.raft.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from keys to places, in one array of integers. The keys themselves lie at those
 * places.
 */
final class KeyIndex {
  static final int ABSENT = -1;

  /** Tells whether the key at a place is this one. */
  interface Keys {
    boolean isAt(int place, byte[] key, int keyLength);
  }

  // A slot is three integers.
  private static final int HASH = 0;
  private static final int PLACE = 1;
  private static final int KEY_PREFIX = 2;
  private static final int STRIDE = 3;

  /** No key has this hash. */
  private static final int VACANT = 0;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Callers choose keys, and must not be able to choose ones that collide. */
  private static final long SEED = new SplittableRandom().nextLong();

  private final Keys keys;
  private int[] table = new int[STRIDE];
  private int count;

  KeyIndex(Keys keys) {
    this.keys = keys;
  }

  int get(byte[] key) {
    int slot = find(hash(key, key.length), key, key.length);
    return table[slot + HASH] == VACANT ? ABSENT : table[slot + PLACE];
  }

  /** Returns the place that the key had. */
  int put(byte[] key, int keyLength, int place) {
    if ((count + 1) * 4L * STRIDE > table.length * 3L) {
      grow();
    }
    int hash = hash(key, keyLength);
    int slot = find(hash, key, keyLength);
    int before = table[slot + PLACE];
    if (table[slot + HASH] == VACANT) {
      before = ABSENT;
      count++;
      table[slot + HASH] = hash;
      table[slot + KEY_PREFIX] = prefix(key, keyLength);
    }
    table[slot + PLACE] = place;
    return before;
  }

  void remove(byte[] key) {
    int gap = find(hash(key, key.length), key, key.length);
    if (table[gap + HASH] == VACANT) {
      return;
    }
    count--;
    // Later keys that probed past this slot move back, or they could no longer be found.
    for (int slot = after(gap); table[slot + HASH] != VACANT; slot = after(slot)) {
      int fromHome = Math.floorMod(slot - home(table[slot + HASH]), table.length);
      if (fromHome >= Math.floorMod(slot - gap, table.length)) {
        System.arraycopy(table, slot, table, gap, STRIDE);
        gap = slot;
      }
    }
    table[gap + HASH] = VACANT;
  }

  /** Gives the places of all keys in a range, and of others that begin like them, in no order. */
  void near(byte[] from, byte @Nullable [] to, IntConsumer places) {
    int lowest = prefix(from, from.length);
    int highest = to == null ? Integer.MAX_VALUE : prefix(to, to.length);
    for (int slot = 0; slot < table.length; slot += STRIDE) {
      int prefix = table[slot + KEY_PREFIX];
      if (table[slot + HASH] != VACANT && prefix >= lowest && prefix <= highest) {
        places.accept(table[slot + PLACE]);
      }
    }
  }

  /** Brings it into the processor's cache. The result means nothing. */
  int prefetch() {
    int sum = 0;
    for (int at = 0; at < table.length; at += PagedBytes.CACHE_LINE_BYTES / Integer.BYTES) {
      sum += table[at];
    }
    return sum;
  }

  int count() {
    return count;
  }

  long bytes() {
    return table.length == STRIDE ? 0 : (long) table.length * Integer.BYTES;
  }

  /** The key's slot, or the vacant one where it belongs. */
  private int find(int hash, byte[] key, int keyLength) {
    int slot = home(hash);
    while (table[slot + HASH] != VACANT
        && !(table[slot + HASH] == hash && keys.isAt(table[slot + PLACE], key, keyLength))) {
      slot = after(slot);
    }
    return slot;
  }

  private void grow() {
    int[] old = table;
    table = new int[Math.max(16 * STRIDE, old.length * 2)];
    for (int from = 0; from < old.length; from += STRIDE) {
      if (old[from + HASH] != VACANT) {
        int slot = home(old[from + HASH]);
        while (table[slot + HASH] != VACANT) {
          slot = after(slot);
        }
        System.arraycopy(old, from, table, slot, STRIDE);
      }
    }
  }

  private int home(int hash) {
    return ((hash >>> 1) & (table.length / STRIDE - 1)) * STRIDE;
  }

  private int after(int slot) {
    return slot + STRIDE == table.length ? 0 : slot + STRIDE;
  }

  /** A key's first four bytes, as a number that sorts as they do. It spares scans most keys. */
  private static int prefix(byte[] key, int length) {
    int prefix = 0;
    for (int i = 0; i < Integer.BYTES; i++) {
      prefix = prefix << 8 | (i < length ? key[i] & 0xFF : 0);
    }
    return prefix ^ Integer.MIN_VALUE;
  }

  private static int hash(byte[] key, int length) {
    long hash = SEED + length;
    int i = 0;
    for (; i + Long.BYTES <= length; i += Long.BYTES) {
      hash = mix(hash ^ (long) LONG.get(key, i));
    }
    long rest = 0;
    for (; i < length; i++) {
      rest = rest << 8 | (key[i] & 0xFF);
    }
    return (int) mix(mix(hash ^ rest)) | 1;
  }

  private static long mix(long value) {
    return value * 0x9E3779B97F4A7C15L ^ Math.multiplyHigh(value, 0x9E3779B97F4A7C15L);
  }
}
