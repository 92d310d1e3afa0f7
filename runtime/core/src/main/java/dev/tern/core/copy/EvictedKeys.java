package dev.tern.core.copy;

import dev.tern.core.budget.BudgetShare;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.shard.BloomFilter;
import dev.tern.core.shard.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What stays of the {@link ConfirmedKeys} for which there was no room: filters of 4 to 8 bytes a
 * key, which miss none of them and mistake few others for one. Their pages stay in the store, for
 * the shard's next owner. The caller guards all this against a rebase.
 */
final class EvictedKeys {
  private static final int SPAN_MS = 5 * 60_000;
  private static final int FIRST_KEYS = 1024;

  /** The pages that were begun within one span, which expire together. */
  private static final class Generation {
    final List<byte[]> pages = new ArrayList<>();
    final long firstBeganMs;
    long lastBeganMs;
    long lastConfirmedAtWallS;

    /** Null once it has had to give way, so that any key may be among them. */
    @Nullable BloomFilter filter = BloomFilter.ofFewMistakes(FIRST_KEYS);

    Generation(long beganMs) {
      this.firstBeganMs = beganMs;
    }
  }

  private final Shard shard;
  private final ByteBudget budget;
  private final BudgetShare memory;

  /** Oldest first. */
  private final ArrayDeque<Generation> generations = new ArrayDeque<>(0);

  EvictedKeys(Shard shard) {
    this.shard = shard;
    this.budget = shard.host().budgets().keyFilters();
    this.memory = new BudgetShare(budget);
  }

  boolean isEmpty() {
    return generations.isEmpty();
  }

  /** {@code holds} tells whether a key that was confirmed at that time still names its call. */
  boolean mayInclude(long hash, LongPredicate holds) {
    for (Generation it : generations) {
      if (holds.test(it.lastConfirmedAtWallS)
          && (it.filter == null || it.filter.mayContain(hash))) {
        return true;
      }
    }
    return false;
  }

  /** Follow with its keys. */
  void addPage(byte[] storeKey, long beganMs) {
    if (generations.isEmpty() || beganMs - generations.getLast().firstBeganMs >= SPAN_MS) {
      generations.add(new Generation(beganMs));
    }
    generations.getLast().pages.add(storeKey);
    generations.getLast().lastBeganMs = beganMs;
  }

  void addKey(long hash, long confirmedAtWallS) {
    Generation last = generations.getLast();
    last.lastConfirmedAtWallS = Math.max(last.lastConfirmedAtWallS, confirmedAtWallS);
    if (last.filter instanceof BloomFilter filter) {
      long beforeBytes = filter.sizeBytes();
      if (filter.full() && budget.exceeded()) {
        filter.overfill(hash);
      } else {
        filter.add(hash);
      }
      memory.take(filter.sizeBytes() - beforeBytes);
    }
  }

  /** Forgets the pages that were begun before a time. */
  void expireBefore(long sinceMs) {
    while (generations.peekFirst() instanceof Generation oldest && oldest.lastBeganMs < sinceMs) {
      dropFilter(generations.removeFirst());
      oldest.pages.forEach(shard::deleteLater);
    }
  }

  /** Such pages are kept only for updates that wait in journals, so they yield to later ones. */
  void makeRoomBefore(long sinceMs) {
    for (Generation it : generations) {
      if (it.lastBeganMs < sinceMs && budget.halfUsed()) {
        dropFilter(it);
      }
    }
  }

  void discard() {
    memory.end();
  }

  private void dropFilter(Generation of) {
    memory.take(of.filter == null ? 0 : -of.filter.sizeBytes());
    of.filter = null;
  }
}
