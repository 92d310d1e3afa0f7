package dev.tern.core.shard;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/**
 * A set of 64-bit hashes. Only a small table is ever copied; beyond that it grows by adding
 * another, so that growing does not stop the loop.
 */
final class KeyHashes {
  private static final int FIRST_SLOTS = 16;
  private static final int MOST_COPIED_SLOTS = 1 << 16;
  private static final int LARGEST_TABLE_SLOTS = 1 << 21;

  private final List<LongOpenHashSet> tables = new ArrayList<>(1);
  private long slots;
  private long size;

  boolean isEmpty() {
    return size == 0;
  }

  long sizeBytes() {
    return slots * Long.BYTES;
  }

  /** Whether the next hash would make the set grow. */
  boolean full() {
    return size == keysIn(slots);
  }

  /** Adds a hash that the set does not contain. */
  void add(long hash) {
    if (full()) {
      int more = Math.clamp(slots, FIRST_SLOTS, LARGEST_TABLE_SLOTS);
      // Otherwise the only table doubles by itself.
      if (slots == 0 || slots >= MOST_COPIED_SLOTS) {
        tables.add(new LongOpenHashSet((int) keysIn(more)));
      }
      slots += more;
    }
    tables.getLast().add(hash);
    size++;
  }

  boolean contains(long hash) {
    for (int i = tables.size() - 1; i >= 0; i--) {
      if (tables.get(i).contains(hash)) {
        return true;
      }
    }
    return false;
  }

  private static long keysIn(long slots) {
    return slots / 4 * 3;
  }
}
