package dev.tern.api.spi.codec;

import static java.util.Spliterator.CONCURRENT;

import dev.tern.api.spi.Malformed;
import java.util.Collection;
import java.util.Set;
import java.util.SortedSet;

/** Keeps the elements of a set, and the keys of a map, apart. */
final class Keys {
  private Keys() {}

  /**
   * Objects if keys that were written as two have been read as one. Another build may have changed
   * their {@code equals}, or their class: the bytes show no adapter, and do not tell an array from
   * a list. Only strings, numbers and their like may be listed twice, as by a JSON caller.
   */
  static void requireAll(int written, int read, Codec<?> key) {
    if (read < written
        && (key.shape().holdsStruct() || key.loadedClasses().findAny().isPresent())) {
      throw merged(written, read, key.shape().describe());
    }
  }

  /** A sorted map also takes 1.5 and 1.50 for one key, and would keep only the last one's value. */
  static void requireAllOfMap(int written, int read, Codec<?> key) {
    if (read < written && key.shape().bare() == Shape.Scalar.BIG_DECIMAL) {
      throw new Malformed("a map has one decimal key twice, as 1.5 and 1.50 are in a sorted one");
    }
    requireAll(written, read, key);
  }

  /** Whether a key that is removed and added again during a pass can be met twice in it. */
  static boolean mayRepeat(Collection<?> keys) {
    return !(keys instanceof SortedSet) && keys.spliterator().hasCharacteristics(CONCURRENT);
  }

  static Malformed merged(int written, int read, String keys) {
    return new Malformed(
        "%d different values of %s are read as %d; keep what tells them apart in its equals"
            .formatted(written, keys, read));
  }

  /** Whether each element lies where it would be put now. */
  static boolean areInPlace(Set<?> keys) {
    if (keys instanceof SortedSet<?> sorted) {
      return ascend(sorted);
    }
    for (Object key : keys) {
      // The first lookup may find another key, to which this one has become equal.
      if (key != null && !(keys.contains(key) && keys.contains(new SameObject(key)))) {
        return false;
      }
    }
    return true;
  }

  @SuppressWarnings("unchecked") // The compiler has seen that sorted keys are comparable.
  private static boolean ascend(SortedSet<?> sorted) {
    Object previous = null;
    for (Object key : sorted) {
      if (previous != null && ((Comparable<Object>) previous).compareTo(key) >= 0) {
        return false;
      }
      previous = key;
    }
    return true;
  }

  /** Is found only where a set holds this very key under its present hash. */
  private record SameObject(Object key) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other == key;
    }

    @Override
    public int hashCode() {
      return key.hashCode();
    }
  }
}
