package dev.tern.api.spi.codec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One walk over an actor, to see that its collections are as a load would make them. A {@code
 * HashMap}, a {@code List.of} or a view is not, and the next call must not be able to tell whether
 * the actor was loaded in between. Nor is a set that has lost track of a key.
 */
public final class CollectionCheck {
  private static final Set<Class<?>> PLAIN =
      Set.of(
          ArrayList.class,
          ArrayDeque.class,
          LinkedHashSet.class,
          LinkedHashMap.class,
          TreeSet.class,
          TreeMap.class);

  /** Shared objects are visited at each of their places. No state that can be saved has more. */
  private static final int MOST_VISITS = 1 << 24;

  private static final Class<?> WHOLE_SET_ITERATOR = new TreeSet<>().iterator().getClass();

  private int visits;

  private CollectionCheck() {}

  /**
   * False if the actor must be saved and loaded before it is used again. So it must if this throws.
   */
  public static <A> boolean passes(Codec<A> codec, A actor) {
    return codec.isAsLoaded(actor, new CollectionCheck(), 0);
  }

  /** Counts a visit. False if the state is too deep or too large to be walked, or to be saved. */
  public boolean visit(int depth) {
    return depth <= Codec.MAX_DEPTH && ++visits <= MOST_VISITS;
  }

  /**
   * Whether each set and map in the value, outside any struct, would still find its keys, which may
   * have been changed in place. This runs their {@code hashCode}, {@code equals} or {@code
   * compareTo}.
   */
  public static boolean findsKeys(@Nullable Object value) {
    return switch (value) {
      case Optional<?> maybe -> findsKeys(maybe.orElse(null));
      case Map<?, ?> map -> findsKeys(map.keySet()) && findKeysInEach(map.values());
      case Set<?> set -> Keys.areInPlace(set) && findKeysInEach(set);
      case Collection<?> items -> findKeysInEach(items);
      case Object[] items -> findKeysInEach(Arrays.asList(items));
      case null, default -> true;
    };
  }

  private static boolean findKeysInEach(Collection<?> items) {
    for (Object item : items) {
      if (item instanceof Collection
          || item instanceof Map
          || item instanceof Optional
          || item instanceof Object[]) {
        if (!findsKeys(item)) {
          return false;
        }
      } else if (item != null) {
        // The others are of its type, so they hold no keys either.
        return true;
      }
    }
    return true;
  }

  /** The views that {@code headSet} and its like give are of the very class of their set. */
  static boolean isRange(Collection<?> plain) {
    return plain instanceof TreeSet && plain.iterator().getClass() != WHOLE_SET_ITERATOR;
  }

  /** Whether it is of a class that collections are loaded as. */
  static boolean isPlain(Object collection) {
    return PLAIN.contains(collection.getClass());
  }
}
