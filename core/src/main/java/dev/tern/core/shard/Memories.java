package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's outcomes that no client will acknowledge: those of named calls, and rejections that a
 * receipt may ask about. They live in the store. A filter spares a new id the read.
 */
public final class Memories {
  private static final int SWEEP_EVERY_MS = 10 * 60_000;
  private static final int SWEEP_PAGE_BYTES = 64 << 10;
  private static final int FILTER_BITS = 1 << 18;

  private final Shard shard;
  private final Map<Name, Memory> unconfirmed = new HashMap<>();
  private final Map<Name, Recall> recalls = new HashMap<>();

  /** Has two bits set for every stored key. Null until the first sweep of the epoch has ended. */
  private @Nullable BitSet filter;

  private @Nullable Sweep sweep;
  private boolean sweeping;

  Memories(Shard shard) {
    this.shard = shard;
  }

  void open(boolean anyStored) {
    if (anyStored) {
      sweeping = true;
      new Sweep().start();
    } else {
      filter = new BitSet();
    }
  }

  /** Finds a memory, at once if that needs no read. What it finds may be unconfirmed. */
  public void recall(byte[] key, Consumer<@Nullable Memory> then) {
    Name name = new Name(key);
    Memory fresh = unconfirmed.get(name);
    if (fresh != null
        || (filter != null && !(filter.get(bit(key, 0)) && filter.get(bit(key, 1))))) {
      then.accept(fresh);
      return;
    }
    Recall recall = recalls.get(name);
    if (recall == null) {
      recall = new Recall();
      recalls.put(name, recall);
      shard.site().stats().add(Stats.Event.OUTCOME_READ);
      shard.read(key, stored -> recalled(name, stored));
    }
    recall.waiting.add(then);
  }

  /** Adds a memory to the open batch. */
  public void keep(byte[] key, int method, Answer answer) {
    keep(key, new Memory(shard.clockS(), method, answer));
  }

  /** The same, for a memory whose term may have begun earlier. */
  public void keep(byte[] key, Memory memory) {
    Name name = new Name(key);
    shard.meta().markHasMemories();
    shard.put(key, memory.toBytes());
    unconfirmed.put(name, memory);
    shard.afterCommit(() -> unconfirmed.remove(name, memory));
    Recall recall = recalls.get(name);
    if (recall != null) {
      recall.newer = memory;
    }
    if (filter != null) {
      note(key, filter);
    }
    if (sweep != null) {
      sweep.spare(name);
    }
    if (!sweeping) {
      sweeping = true;
      shard.schedule(SWEEP_EVERY_MS, () -> new Sweep().start());
    }
  }

  /**
   * Keeps memories from another region, each for a full term. A tentative one could never be
   * decided here, and if it came late would replace its verdict.
   */
  public void inherit(List<Store.Entry> entries) {
    for (Store.Entry entry : entries) {
      Memory memory = Memory.read(entry.value());
      if (!(memory.answer() instanceof Answer.Tentative)) {
        keep(entry.key(), memory.method(), memory.answer());
      }
    }
  }

  private void recalled(Name name, Optional<byte[]> stored) {
    Recall recall = Objects.requireNonNull(recalls.get(name));
    // One waiter may keep a memory that the next must see, so the recall stays open meanwhile.
    for (int i = 0; i < recall.waiting.size(); i++) {
      recall
          .waiting
          .get(i)
          .accept(recall.newer != null ? recall.newer : stored.map(Memory::read).orElse(null));
    }
    recalls.remove(name);
  }

  private static void note(byte[] key, BitSet bits) {
    bits.set(bit(key, 0));
    bits.set(bit(key, 1));
  }

  private static int bit(byte[] key, int which) {
    long hash = 0;
    for (byte b : key) {
      hash = (hash ^ hash >>> 32 ^ b) * 0x9E3779B97F4A7C15L;
    }
    return (int) (hash >>> (46 - 18 * which)) & (FILTER_BITS - 1);
  }

  /** A key that compares by content. */
  private record Name(byte[] key) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Name that && Arrays.equals(key, that.key);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(key);
    }
  }

  /** A read under way, and the memory kept since it began, if any. */
  private static final class Recall {
    final List<Consumer<@Nullable Memory>> waiting = new ArrayList<>();
    @Nullable Memory newer;
  }

  /** One pass that deletes what has expired and builds a filter of the rest. */
  private final class Sweep {
    private final BitSet survivors = new BitSet();

    /** Keys whose stored value may be newer than the page being read shows. */
    private final Set<Name> spared = new HashSet<>();

    void start() {
      sweep = this;
      scan(Keys.memories());
    }

    void spare(Name name) {
      spared.add(name);
      note(name.key(), survivors);
    }

    private void scan(byte[] from) {
      spared.clear();
      unconfirmed.keySet().forEach(this::spare);
      shard.scan(from, Keys.beyond(Keys.memories()), SWEEP_PAGE_BYTES, this::sift);
    }

    private void sift(Store.Page page) {
      for (Store.Entry entry : page.entries()) {
        // A sealed shard keeps everything, so that its heir can tell what it would have known.
        if (!shard.sealed()
            && Memory.read(entry.value()).expired(shard.clockS())
            && !spared.contains(new Name(entry.key()))) {
          shard.delete(entry.key());
        } else {
          note(entry.key(), survivors);
        }
      }
      if (page.more()) {
        shard.afterCommit(() -> scan(Keys.after(page.entries().getLast().key())));
        return;
      }
      filter = survivors;
      sweep = null;
      sweeping = !survivors.isEmpty();
      if (sweeping) {
        shard.schedule(SWEEP_EVERY_MS, () -> new Sweep().start());
      }
    }
  }
}
