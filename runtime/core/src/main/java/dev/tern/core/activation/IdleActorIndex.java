package dev.tern.core.activation;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.shard.IdleActorArena;
import dev.tern.core.state.StoredState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the idle actors of one shard on the host's {@link IdleActorArena}. An open-addressed table
 * of plain numbers.
 */
final class IdleActorIndex {
  private static final int EVICTION_SAMPLE = 8;

  // A slot is three integers, side by side so that one cache line serves a look-up.
  private static final int HASH = 0;
  private static final int ITEM = 1;
  private static final int USED_AT_S = 2;
  private static final int STRIDE = 3;

  private final IdleActorArena shelf;
  private final Output scratch;
  private int[] table = new int[2 * STRIDE];
  private int mask = 1;
  private int size;
  private int hand;

  IdleActorIndex(IdleActorArena shelf, Output scratch) {
    this.shelf = shelf;
    this.scratch = scratch;
  }

  int size() {
    return size;
  }

  boolean contains(ActorId actor) {
    return item(find(actor)) != IdleActorArena.NONE;
  }

  int prefetch(ActorId actor) {
    return item(start(actor.hashCode()));
  }

  int likelyItem(ActorId actor) {
    int slot = start(actor.hashCode());
    while (item(slot) != IdleActorArena.NONE && table[slot * STRIDE + HASH] != actor.hashCode()) {
      slot = (slot + 1) & mask;
    }
    return item(slot);
  }

  @Nullable StoredState get(ActorId actor, long nowS) {
    int slot = find(actor);
    if (item(slot) == IdleActorArena.NONE) {
      return null;
    }
    table[slot * STRIDE + USED_AT_S] = (int) nowS;
    Input entry = shelf.read(item(slot));
    entry.skip(entry.readCount());
    return StoredState.read(entry);
  }

  void put(ActorId actor, StoredState image, long nowS) {
    int slot = find(actor);
    size += item(slot) == IdleActorArena.NONE ? 1 : 0;
    actor.write(scratch.truncate(0));
    image.write(scratch);
    table[slot * STRIDE + HASH] = actor.hashCode();
    table[slot * STRIDE + ITEM] = shelf.write(item(slot), scratch);
    table[slot * STRIDE + USED_AT_S] = (int) nowS;
    if (4 * size > 3 * (mask + 1)) {
      grow();
    }
  }

  /** Evicts the least recently used of a few actors. The table must not be empty. */
  void evictOne() {
    int victim = -1;
    for (int seen = 0; seen < Math.min(size, EVICTION_SAMPLE); hand++) {
      int slot = hand & mask;
      if (item(slot) != IdleActorArena.NONE) {
        seen++;
        victim = victim < 0 || usedAtS(slot) < usedAtS(victim) ? slot : victim;
      }
    }
    remove(victim);
  }

  /** Evicts the actors last used before the given second, and returns how many. */
  int evictUnusedSince(long sinceS) {
    int before = size;
    for (int slot = 0; slot <= mask && sinceS > 0; slot++) {
      while (item(slot) != IdleActorArena.NONE && usedAtS(slot) < sinceS) {
        remove(slot);
      }
    }
    return before - size;
  }

  /** Forgets every actor. Their memory comes back as the shelf is swept. */
  void clear() {
    int[] items = new int[size];
    for (int slot = 0, found = 0; slot <= mask; slot++) {
      if (item(slot) != IdleActorArena.NONE) {
        items[found++] = item(slot);
      }
    }
    shelf.abandon(items);
    table = new int[2 * STRIDE];
    mask = 1;
    size = 0;
  }

  /** The actor's slot, or the empty one where it would go. */
  private int find(ActorId actor) {
    int slot = start(actor.hashCode());
    while (item(slot) != IdleActorArena.NONE
        && !(table[slot * STRIDE + HASH] == actor.hashCode() && holds(slot, actor.bytes()))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private boolean holds(int slot, byte[] name) {
    Input entry = shelf.read(item(slot));
    int length = entry.readCount();
    int at = entry.position();
    return Arrays.equals(entry.array(), at, at + length, name, 0, name.length);
  }

  /** Closes the gap by moving back each later entry that may stand earlier. */
  private void remove(int slot) {
    shelf.remove(item(slot));
    size--;
    int gap = slot;
    for (int next = (gap + 1) & mask; item(next) != IdleActorArena.NONE; next = (next + 1) & mask) {
      if (((next - start(table[next * STRIDE + HASH])) & mask) >= ((next - gap) & mask)) {
        System.arraycopy(table, next * STRIDE, table, gap * STRIDE, STRIDE);
        gap = next;
      }
    }
    table[gap * STRIDE + ITEM] = IdleActorArena.NONE;
  }

  private void grow() {
    int[] old = table;
    table = new int[2 * old.length];
    mask = 2 * mask + 1;
    for (int from = 0; from < old.length; from += STRIDE) {
      if (old[from + ITEM] != IdleActorArena.NONE) {
        int slot = start(old[from + HASH]);
        while (item(slot) != IdleActorArena.NONE) {
          slot = (slot + 1) & mask;
        }
        System.arraycopy(old, from, table, slot * STRIDE, STRIDE);
      }
    }
  }

  /** The hash is mixed again because ten of its bits are the same for all of a shard's actors. */
  private int start(int hash) {
    return (int) ((hash * 0x9E3779B97F4A7C15L) >>> 32) & mask;
  }

  private int item(int slot) {
    return table[slot * STRIDE + ITEM];
  }

  private int usedAtS(int slot) {
    return table[slot * STRIDE + USED_AT_S];
  }
}
