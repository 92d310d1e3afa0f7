package dev.tern.core.task;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Numbers the calls of one run. Those of one step may come in another order than they were logged
 * in, as from a loop over an enum or a hash set. Each then gets the number that it had, and so its
 * id and its answers. A mark only proposes a number: the step's digest judges the outcome.
 */
final class CallNumbers {
  /** A step with more calls knows them only by their order. */
  private static final int MOST_MARKS = 4096;

  private record Early(int mark, Runnable inTurn) {}

  /** By the first number of a logged step, and then by mark, the numbers yet to be given. */
  private final TreeMap<Integer, Map<Integer, Queue<Integer>>> logged = new TreeMap<>();

  /** The calls that have come before one with a lower number. */
  private final Map<Integer, Early> early = new HashMap<>(2);

  private final IntList marks = new IntArrayList();
  private boolean reordered;

  void expect(List<TaskStep> steps) {
    for (TaskStep step : steps) {
      if (step.digest() instanceof CallsDigest digest) {
        int number = digest.firstMarked();
        for (int mark : digest.marks()) {
          logged
              .computeIfAbsent(digest.firstMarked(), _ -> new HashMap<>())
              .computeIfAbsent(mark, _ -> new ArrayDeque<>(1))
              .add(number++);
        }
      }
    }
  }

  /** The number of a call, which must be {@linkplain #add added} next. */
  int numberFor(int mark) {
    var step = logged.floorEntry(count());
    if (step != null && step.getValue().get(mark) instanceof Queue<Integer> numbers) {
      while (numbers.poll() instanceof Integer number) {
        if (isFree(number)) {
          return number;
        }
      }
    }
    return count();
  }

  boolean isFree(int number) {
    return number >= count() && !early.containsKey(number);
  }

  /** Runs {@code inTurn} once that of each lower number has run. */
  void add(int number, int mark, Runnable inTurn) {
    reordered |= number != count();
    early.put(number, new Early(mark, inTurn));
    while (early.remove(count()) instanceof Early next) {
      marks.add(next.mark);
      next.inTurn.run();
    }
  }

  /** Of the calls that have had their turn. */
  int count() {
    return marks.size();
  }

  boolean hasGap() {
    return !early.isEmpty();
  }

  boolean wereReordered() {
    return reordered;
  }

  /** What a step with the calls of these numbers is to hold. */
  List<Integer> marks(int from, int to) {
    return to - from < 2 || to - from > MOST_MARKS
        ? List.of()
        : List.copyOf(marks.subList(from, to));
  }
}
