package dev.tern.bench.check;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Takes the actors with writes in doubt out of a digest's sums, and judges them and what is left.
 *
 * <p>It peels, as one decodes an invertible Bloom lookup table. All other actors must add nothing,
 * so a sum with only one such actor in it is that actor's own, and can be taken from its other two.
 * If the actor was wrongly given a neighbour's remainder, those two are left with the opposite.
 * Where there are too many to peel, their sums still bound the number of writes.
 */
final class DigestSolver {
  private final DigestTables tables;
  private final Map<Integer, Long> doubtsByActor;
  private final Findings findings = new Findings();

  // By sum.
  private final long[] remainders;
  private final long[] unexplained;
  private final long[] doubts;
  private final int[] actorsInDoubt;
  private final int[] xorOfActorsInDoubt;

  /** The sums that gave away an actor, in the order of peeling, and those actors. */
  private final IntArrayList pivots = new IntArrayList();

  private final IntArrayList peeled = new IntArrayList();

  /** The actors that were found to have had a write in doubt applied. */
  private final BitSet onlyCounted = new BitSet();

  DigestSolver(DigestTables tables, long[] sums, Map<Integer, Long> doubtsByActor) {
    this.tables = tables;
    this.doubtsByActor = doubtsByActor;
    remainders = IntStream.range(0, tables.sums()).mapToLong(it -> sums[2 * it]).toArray();
    unexplained = IntStream.range(0, tables.sums()).mapToLong(it -> sums[2 * it + 1]).toArray();
    doubts = new long[tables.sums()];
    actorsInDoubt = new int[tables.sums()];
    xorOfActorsInDoubt = new int[tables.sums()];
    doubtsByActor.forEach(
        (actor, count) -> {
          for (int table = 0; table < DigestTables.COUNT; table++) {
            int sum = tables.sumOf(actor, table);
            doubts[sum] += count;
            actorsInDoubt[sum]++;
            xorOfActorsInDoubt[sum] ^= actor;
          }
        });
  }

  /** Call it once. */
  Digest.Judgement judge(int actors) {
    peel();
    // One wrong actor shows in every table, and is reported from the first.
    for (int table = 0; table < DigestTables.COUNT && findings.violations() == 0; table++) {
      int width = tables.width(table);
      for (int rest = 0; rest < width; rest++) {
        int sum = tables.sumOf(rest, table);
        String who = "an actor whose number is " + rest + " modulo " + width;
        judge(who, remainders[sum], unexplained[sum], doubts[sum]);
      }
    }
    BitSet telling = tellingSums();
    long exact =
        IntStream.range(0, actors).filter(it -> !onlyCounted.get(it) && isIn(it, telling)).count();
    return new Digest.Judgement(findings, (double) exact / Math.max(1, actors));
  }

  private void peel() {
    IntArrayFIFOQueue ready = new IntArrayFIFOQueue();
    IntStream.range(0, tables.sums()).filter(it -> actorsInDoubt[it] == 1).forEach(ready::enqueue);
    while (!ready.isEmpty()) {
      int pivot = ready.dequeueInt();
      if (actorsInDoubt[pivot] != 1) {
        continue;
      }
      int actor = xorOfActorsInDoubt[pivot];
      long remainder = remainders[pivot];
      long applied = unexplained[pivot];
      long inDoubt = doubtsByActor.getOrDefault(actor, 0L);
      judge("actor number " + actor + ", or one that shares a sum", remainder, applied, inDoubt);
      onlyCounted.set(actor, applied != 0);
      pivots.add(pivot);
      peeled.add(actor);
      for (int table = 0; table < DigestTables.COUNT; table++) {
        int sum = tables.sumOf(actor, table);
        remainders[sum] -= remainder;
        unexplained[sum] -= applied;
        doubts[sum] -= inDoubt;
        xorOfActorsInDoubt[sum] ^= actor;
        if (--actorsInDoubt[sum] == 1) {
          ready.enqueue(sum);
        }
      }
    }
  }

  /** The sums in which a remainder would be found, there or where peeling passed it on to. */
  private BitSet tellingSums() {
    BitSet telling = new BitSet();
    IntStream.range(0, tables.sums()).filter(it -> unexplained[it] == 0).forEach(telling::set);
    pivots.forEach(telling::clear);
    for (int i = pivots.size() - 1; i >= 0; i--) {
      int actor = peeled.getInt(i);
      telling.set(pivots.getInt(i), !onlyCounted.get(actor) || isIn(actor, telling));
    }
    return telling;
  }

  private boolean isIn(int actor, BitSet sums) {
    for (int table = 0; table < DigestTables.COUNT; table++) {
      if (sums.get(tables.sumOf(actor, table))) {
        return true;
      }
    }
    return false;
  }

  private void judge(String who, long remainder, long surplus, long inDoubt) {
    if (surplus < 0) {
      findings.violate(5, who, "has " + -surplus + " fewer writes than were confirmed", 1);
    } else if (surplus > inDoubt) {
      findings.violate(
          3,
          who,
          "has " + surplus + " more writes than were confirmed, with " + inDoubt + " in doubt",
          1);
    } else if (surplus == 0 && remainder != 0) {
      findings.violate(5, who, "does not hold its confirmed writes in the confirmed order", 1);
    }
  }
}
