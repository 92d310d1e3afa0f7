package dev.tern.parts;

import dev.tern.api.Letter;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The scores that have come to a board, and those that they have replaced. */
public record ScoreChanges(List<Long> added, List<Long> removed) {
  /** So many fit one update's letters. */
  private static final int MOST_HELD = 8000;

  private static final Duration HELD_FOR = Duration.ofMillis(500);

  static ScoreChanges none() {
    return new ScoreChanges(new ArrayList<>(), new ArrayList<>());
  }

  /**
   * Adds others, and sees to it that {@code passOn} is sent soon.
   *
   * @return whether there are so many that they must be passed on at once
   */
  boolean hold(ScoreChanges others, UpdateContext context, Letter passOn) {
    if (isEmpty()) {
      passOnSoon(context, passOn);
    }
    added.addAll(others.added);
    removed.addAll(others.removed);
    return added.size() + removed.size() >= MOST_HELD;
  }

  ScoreChanges only(Predicate<Long> test) {
    return new ScoreChanges(
        added.stream().filter(test).toList(), removed.stream().filter(test).toList());
  }

  /** What they add to the checksum of a collection of scores. */
  long checksum() {
    return hashOf(added) - hashOf(removed);
  }

  /** The finalizer of SplitMix64. It is stored, and so may never change. */
  private static long hashOf(List<Long> scores) {
    long sum = 0;
    for (long score : scores) {
      long bits = score + 0x9E3779B97F4A7C15L;
      bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
      bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
      sum += bits ^ (bits >>> 31);
    }
    return sum;
  }

  static void passOnSoon(UpdateContext context, Letter passOn) {
    context.remind("pass on", HELD_FOR, passOn);
  }

  boolean isEmpty() {
    return added.isEmpty() && removed.isEmpty();
  }
}
