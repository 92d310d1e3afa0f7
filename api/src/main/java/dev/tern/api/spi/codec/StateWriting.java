package dev.tern.api.spi.codec;

import java.util.LinkedHashMap;
import java.util.Map;

/** One writing of an actor's state, which must come back just as it is. */
public final class StateWriting {
  private final boolean byAccessors;

  /** How many sorted sets and maps were written as each type that does not sort. */
  private final Map<Shape, Integer> sorted = new LinkedHashMap<>();

  private StateWriting(boolean byAccessors) {
    this.byAccessors = byAccessors;
  }

  public static StateWriting byFields() {
    return new StateWriting(false);
  }

  /** For records whose accessors give what their constructors take. */
  public static StateWriting byAccessors() {
    return new StateWriting(true);
  }

  public boolean takesFields() {
    return !byAccessors;
  }

  void noteSorted(Shape declared) {
    sorted.merge(declared, 1, Integer::sum);
  }

  void requireNoneSorted() {
    if (!sorted.isEmpty()) {
      throw stopsSorting(sorted.keySet().iterator().next());
    }
  }

  /** Throws unless the state that was loaded from this one, and written again, sorts as much. */
  public void requireSortedIn(StateWriting loaded) {
    sorted.forEach(
        (declared, count) -> {
          if (loaded.sorted.getOrDefault(declared, 0) < count) {
            throw stopsSorting(declared);
          }
        });
  }

  private static IllegalArgumentException stopsSorting(Shape declared) {
    return new IllegalArgumentException(
        "a sorted value would be read back as a %s that does not sort; store a LinkedHashSet or LinkedHashMap, or add a field that is a SortedSet or SortedMap"
            .formatted(declared.describe()));
  }
}
