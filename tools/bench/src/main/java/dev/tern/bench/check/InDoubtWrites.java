package dev.tern.bench.check;

import dev.tern.bench.actors.Chain;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * One actor's writes that ended in doubt. Each may explain one version that no caller was told of.
 */
final class InDoubtWrites {
  private static final double MOST_TRIES = 200_000;

  private final Long2IntOpenHashMap roundsById = new Long2IntOpenHashMap(2);

  /** Those of them that are known to be applied, though not where. */
  private final LongArrayList savedIds = new LongArrayList();

  /** How many of them are spoken for, though it is not known which. */
  private long spent;

  void add(long id, int round, boolean saved) {
    roundsById.put(id, round);
    if (saved) {
      savedIds.add(id);
    }
  }

  /** Whether more saved writes are yet to be found than the unsearched gaps can hold. */
  boolean lacksSaved() {
    return savedIds.longStream().filter(roundsById::containsKey).count() > spent;
  }

  long unspent() {
    return roundsById.size() - spent;
  }

  /** Whether {@link #find} is quick enough. The last write of a gap costs no search. */
  boolean canSearch(long writes) {
    return Math.pow(roundsById.size(), writes - 1.0) <= MOST_TRIES;
  }

  /** The ids that lead from one chain to the other in so many writes, or none. */
  LongList find(long from, long to, int writes) {
    LongArrayList path = new LongArrayList();
    extend(path, from, to, writes);
    return path;
  }

  /** Takes out a write that was found to be applied, and returns its round. */
  int take(long id) {
    return roundsById.remove(id);
  }

  /**
   * Spends so many without knowing which, so any of the claims among them may have been applied.
   */
  void spend(long writes, ClaimReplay slots) {
    spent += writes;
    for (long id : roundsById.keySet().toLongArray()) {
      slots.mayApply(id, roundsById.get(id));
    }
  }

  /** A version that was put down to a doubt turned out to have a confirmed write. */
  void refund() {
    spent = Math.max(0, spent - 1);
  }

  private boolean extend(LongArrayList path, long from, long to, int writes) {
    long[] candidates =
        writes == 1 ? new long[] {Chain.idBetween(from, to)} : roundsById.keySet().toLongArray();
    for (long id : candidates) {
      if (roundsById.containsKey(id) && !path.contains(id)) {
        path.add(id);
        if (writes == 1 || extend(path, Chain.after(from, id), to, writes - 1)) {
          return true;
        }
        path.popLong();
      }
    }
    return false;
  }
}
