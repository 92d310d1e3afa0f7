package dev.tern.core.activation;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.shard.Budget;
import dev.tern.core.state.Image;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The idle actors of one shard, each as a single array, in an open-addressed table.
 *
 * <p>An array is overwritten in place while the actor still fits it. A steady stream of updates
 * thus leaves the garbage collector nothing that lives long enough to be copied.
 */
final class RestingTable {
  private static final int SLOT_BYTES = 40;
  private static final int EVICTION_SAMPLE = 8;

  private final Budget budget;
  private byte[] @Nullable [] entries = new byte[2][];

  /** For each slot, the actor's hash in the high half and the second of its last use in the low. */
  private long[] marks = new long[2];

  private int size;
  private int hand;

  RestingTable(Budget budget) {
    this.budget = budget;
  }

  int size() {
    return size;
  }

  boolean contains(ActorId actor) {
    return entries[find(actor)] != null;
  }

  @Nullable Image get(ActorId actor, long nowS) {
    int slot = find(actor);
    byte[] entry = entries[slot];
    if (entry == null) {
      return null;
    }
    marks[slot] = mark(actor, nowS);
    Input in = new Input(entry);
    in.skip(in.readCount());
    return Image.read(in);
  }

  void put(ActorId actor, Image image, long nowS, Output scratch) {
    actor.write(scratch.truncate(0));
    image.write(scratch);
    int length = scratch.size();
    int slot = find(actor);
    byte[] entry = entries[slot];
    if (entry == null || entry.length < length || entry.length > 2 * length + 64) {
      // An actor that has changed size once will likely do so again.
      int capacity = (length + (entry == null ? 0 : 32) + 7) & ~7;
      budget.take(capacity + (entry == null ? SLOT_BYTES : -entry.length));
      size += entry == null ? 1 : 0;
      entry = new byte[capacity];
      entries[slot] = entry;
    }
    System.arraycopy(scratch.array(), 0, entry, 0, length);
    marks[slot] = mark(actor, nowS);
    if (4 * size > 3 * entries.length) {
      grow();
    }
  }

  /** Evicts the least recently used of a few actors. The table must not be empty. */
  void evictOne() {
    int victim = -1;
    for (int seen = 0; seen < Math.min(size, EVICTION_SAMPLE); hand++) {
      int slot = hand & (entries.length - 1);
      if (entries[slot] != null) {
        seen++;
        victim = victim < 0 || (int) marks[slot] < (int) marks[victim] ? slot : victim;
      }
    }
    remove(victim);
  }

  /** Evicts the actors last used before the given second, and returns how many. */
  int evictUnusedSince(long sinceS) {
    int before = size;
    for (int slot = 0; slot < entries.length; slot++) {
      while ((int) marks[slot] < sinceS && entries[slot] != null) {
        remove(slot);
      }
    }
    return before - size;
  }

  void clear() {
    for (byte[] entry : entries) {
      budget.take(entry == null ? 0 : -entry.length - SLOT_BYTES);
    }
    entries = new byte[2][];
    marks = new long[2];
    size = 0;
  }

  /** The actor's slot, or the empty one where it would go. */
  private int find(ActorId actor) {
    int mask = entries.length - 1;
    for (int slot = start(actor.hashCode()); ; slot = (slot + 1) & mask) {
      byte[] entry = entries[slot];
      if (entry == null || (hashAt(slot) == actor.hashCode() && names(entry, actor))) {
        return slot;
      }
    }
  }

  private static boolean names(byte[] entry, ActorId actor) {
    Input in = new Input(entry);
    int length = in.readCount();
    return Arrays.equals(
        entry, in.position(), in.position() + length, actor.bytes(), 0, actor.bytes().length);
  }

  /** Closes the gap by moving back each later entry that may stand earlier. */
  private void remove(int slot) {
    budget.take(-Objects.requireNonNull(entries[slot]).length - SLOT_BYTES);
    size--;
    int mask = entries.length - 1;
    int gap = slot;
    for (int next = (gap + 1) & mask; entries[next] != null; next = (next + 1) & mask) {
      if (((next - start(hashAt(next))) & mask) >= ((next - gap) & mask)) {
        entries[gap] = entries[next];
        marks[gap] = marks[next];
        gap = next;
      }
    }
    entries[gap] = null;
  }

  private void grow() {
    byte[][] oldEntries = entries;
    long[] oldMarks = marks;
    entries = new byte[2 * oldEntries.length][];
    marks = new long[entries.length];
    for (int i = 0; i < oldEntries.length; i++) {
      if (oldEntries[i] != null) {
        int slot = start((int) (oldMarks[i] >>> 32));
        while (entries[slot] != null) {
          slot = (slot + 1) & (entries.length - 1);
        }
        entries[slot] = oldEntries[i];
        marks[slot] = oldMarks[i];
      }
    }
  }

  /** The hash is mixed again because ten of its bits are the same for all of a shard's actors. */
  private int start(int hash) {
    return (int) ((hash * 0x9E3779B97F4A7C15L) >>> 32) & (entries.length - 1);
  }

  private int hashAt(int slot) {
    return (int) (marks[slot] >>> 32);
  }

  private static long mark(ActorId actor, long nowS) {
    return ((long) actor.hashCode() << 32) | nowS;
  }
}
