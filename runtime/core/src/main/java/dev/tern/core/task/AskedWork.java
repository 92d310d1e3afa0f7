package dev.tern.core.task;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocking work that one run has asked for, held against what its log has. The pieces of one
 * step may come in another order, and each is then given the number that it had.
 */
final class AskedWork {
  static final int NO_NUMBER = -1;

  /** Bounds the search for each piece whose code or values have changed. */
  private static final int MOST_TRIED = 256;

  /** The logged pieces of the step under way that the run has yet to ask for. */
  private final TreeMap<Integer, WorkMark> awaited = new TreeMap<>();

  /** Their numbers, by their keys. */
  private final Map<Integer, Queue<Integer>> byKey = new HashMap<>(0);

  /** The pieces that no step has a mark of. */
  private final TreeMap<Integer, WorkMark> unmarked = new TreeMap<>();

  private Iterator<TaskStep> laterSteps = Collections.emptyIterator();
  private @Nullable String difference;

  void expect(List<TaskStep> steps) {
    laterSteps = steps.stream().filter(TaskStep::fixesCalls).toList().iterator();
    nextStep();
  }

  /**
   * Offers the numbers of the next step, and of no later one: a piece that an older format logged
   * has no mark, and would take the number of its twin there.
   */
  void nextStep() {
    awaited.clear();
    byKey.clear();
    if (laterSteps.hasNext()) {
      awaited.putAll(laterSteps.next().work().marks());
      awaited.forEach(
          (number, mark) ->
              byKey.computeIfAbsent(mark.key(), _ -> new ArrayDeque<>(1)).add(number));
    }
  }

  /** The number that a piece had in the step under way, or {@link #NO_NUMBER}. */
  int numberFor(WorkMark mark) {
    if (awaited.isEmpty()) {
      return NO_NUMBER;
    }
    if (byKey.get(mark.key()) instanceof Queue<Integer> numbers) {
      while (numbers.poll() instanceof Integer number) {
        if (awaited.containsKey(number)) {
          return number;
        }
      }
    }
    return awaited.entrySet().stream()
        .limit(MOST_TRIED)
        .filter(it -> it.getValue().matches(mark))
        .mapToInt(Map.Entry::getKey)
        .findFirst()
        .orElse(NO_NUMBER);
  }

  /** Takes a piece, under the number that it was given. */
  void add(int number, WorkMark mark) {
    if (!(awaited.remove(number) instanceof WorkMark logged)) {
      unmarked.put(number, mark);
    } else if (difference == null && !logged.matches(mark)) {
      difference = logged.differenceFrom(mark);
    }
  }

  /** Null unless a piece has been given the number of another. */
  @Nullable String difference() {
    return difference;
  }

  /** In a replay, these are from disk format 8 or older, and are known only by their order. */
  int unmarkedCount() {
    return unmarked.size();
  }

  /** What a step with the calls of these numbers is to hold. */
  StepWork between(int from, int to) {
    return unmarked.isEmpty()
        ? StepWork.NONE
        : new StepWork(new TreeMap<>(unmarked.subMap(from, to)));
  }

  /** Says that a new step holds the pieces below this number. */
  void logged(int to) {
    unmarked.headMap(to).clear();
  }
}
