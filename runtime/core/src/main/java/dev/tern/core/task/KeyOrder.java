package dev.tern.core.task;

import dev.tern.api.spi.Malformed;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a map or set that work has returned finds and orders its keys. On disk by ordinal. */
@SuppressWarnings("ImmutableEnumChecker") // The JDK's comparators have no state.
enum KeyOrder {
  AS_INSERTED(null),
  NATURAL(null),
  REVERSED(Collections.reverseOrder()),
  CASE_IGNORED(String.CASE_INSENSITIVE_ORDER),
  CASE_IGNORED_REVERSED(String.CASE_INSENSITIVE_ORDER.reversed());

  static final KeyOrder[] ALL = values();

  private final @Nullable Comparator<Object> comparator;

  @SuppressWarnings("unchecked") // It gets the keys that it had before.
  KeyOrder(@Nullable Comparator<?> comparator) {
    this.comparator = (Comparator<Object>) comparator;
  }

  /** Throws {@link Malformed} if no copy would find what the original finds. */
  static KeyOrder of(Set<?> keys) {
    // This shows the comparator even through the JDK's unmodifiable and synchronized wrappers.
    Spliterator<?> view = keys.spliterator();
    if (!view.hasCharacteristics(Spliterator.SORTED)) {
      requireExactCase(keys);
      return AS_INSERTED;
    }
    Comparator<?> given = view.getComparator();
    if (given == null || given.equals(Comparator.naturalOrder())) {
      return NATURAL;
    }
    return Stream.of(ALL)
        .filter(it -> given.equals(it.comparator))
        .findAny()
        .orElseThrow(() -> new Malformed("a map or set in it has a comparator of its own"));
  }

  /** Libraries keep headers in maps that ignore case, and have no comparator to show for it. */
  private static void requireExactCase(Set<?> keys) {
    for (Object key : keys) {
      if (key instanceof String text && inOtherCase(text) instanceof String other) {
        if (keys.contains(other) && keys.stream().noneMatch(other::equals)) {
          throw new Malformed("a map or set in it ignores case, and is not sorted");
        }
        return;
      }
    }
  }

  private static @Nullable String inOtherCase(String text) {
    return Stream.of(text.toUpperCase(Locale.ROOT), text.toLowerCase(Locale.ROOT))
        .filter(it -> !it.equals(text))
        .findFirst()
        .orElse(null);
  }

  Set<@Nullable Object> newSet() {
    return this == AS_INSERTED ? new LinkedHashSet<>() : new TreeSet<>(comparator);
  }

  Map<@Nullable Object, @Nullable Object> newMap() {
    return this == AS_INSERTED ? new LinkedHashMap<>() : new TreeMap<>(comparator);
  }
}
