package dev.tern.api.spi.codec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One walk over an actor, to see that its collections are as a load would make them. A {@code
 * HashMap}, a {@code List.of} or a view is not, and the next call must not be able to tell whether
 * the actor was loaded in between. The walk runs none of the application's code.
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

  /** False if the actor must be saved and loaded before it is used again. */
  public static <A> boolean passes(Codec<A> codec, A actor) {
    try {
      return codec.isAsLoaded(actor, new CollectionCheck(), 0);
    } catch (ClassCastException rawTypesWereMisused) {
      return false;
    }
  }

  /** Counts a visit. False if the state is too deep or too large to be walked, or to be saved. */
  public boolean visit(int depth) {
    return depth <= Codec.MAX_DEPTH && ++visits <= MOST_VISITS;
  }

  /** For a value in which a key may have been changed in place, which only a load puts right. */
  public static boolean isEmpty(@Nullable Object value) {
    return switch (value) {
      case null -> true;
      case Collection<?> items -> isPlain(items) && !isRange(items) && items.isEmpty();
      case Map<?, ?> map -> isPlain(map) && map.isEmpty();
      default -> false;
    };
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
