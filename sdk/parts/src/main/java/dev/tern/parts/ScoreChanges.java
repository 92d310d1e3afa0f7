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
    if (added.isEmpty() && removed.isEmpty()) {
      context.remind("pass on", HELD_FOR, passOn);
    }
    added.addAll(others.added);
    removed.addAll(others.removed);
    return added.size() + removed.size() >= MOST_HELD;
  }

  ScoreChanges only(Predicate<Long> test) {
    return new ScoreChanges(
        added.stream().filter(test).toList(), removed.stream().filter(test).toList());
  }

  boolean isEmpty() {
    return added.isEmpty() && removed.isEmpty();
  }
}
