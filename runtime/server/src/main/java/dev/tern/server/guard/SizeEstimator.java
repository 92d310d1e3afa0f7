package dev.tern.server.guard;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Roughly how much memory a static field holds. It looks at few objects, however many there are.
 */
final class SizeEstimator {
  private static final int SAMPLES = 8;
  private static final int MOST_OBJECTS = 10_000;
  private static final int MOST_DEPTH = 16;
  private static final int OBJECT_BYTES = 24;

  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  private SizeEstimator() {}

  static long bytesOf(Field field) {
    return (long) new SizeEstimator().guessBytes(read(field, null), 0);
  }

  /** From the first few elements of each collection. */
  private double guessBytes(@Nullable Object value, int depth) {
    if (value == null || depth > MOST_DEPTH || seen.size() > MOST_OBJECTS || !seen.add(value)) {
      return 0;
    }
    return OBJECT_BYTES
        + switch (value) {
          case CharSequence it -> it.length();
          case byte[] it -> it.length;
          case long[] _, double[] _ -> (double) Long.BYTES * Array.getLength(value);
          case Object[] it -> sample(() -> Stream.of(it).iterator(), it.length, depth);
          case Collection<?> it -> sample(it, it.size(), depth);
          case Map<?, ?> it ->
              sample(it.keySet(), it.size(), depth) + sample(it.values(), it.size(), depth);
          case AtomicReference<?> it -> guessBytes(it.get(), depth + 1);
          default ->
              value.getClass().isArray()
                  ? (double) Integer.BYTES * Array.getLength(value)
                  : ofFields(value, depth);
        };
  }

  private double sample(Iterable<?> elements, int count, int depth) {
    double bytes = 0;
    int sampled = 0;
    try {
      for (Iterator<?> each = elements.iterator(); sampled < SAMPLES && each.hasNext(); sampled++) {
        bytes += Integer.BYTES + guessBytes(each.next(), depth + 1);
      }
    } catch (RuntimeException _) {
      // It was changed meanwhile.
    }
    return sampled == 0 ? 0 : bytes / sampled * count;
  }

  /** Only the application's own objects are opened. */
  private double ofFields(Object value, int depth) {
    double bytes = 0;
    for (Class<?> type = value.getClass();
        type.getClassLoader() instanceof WeavingLoader;
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          bytes += Integer.BYTES + guessBytes(read(field, value), depth + 1);
        }
      }
    }
    return bytes;
  }

  private static @Nullable Object read(Field field, @Nullable Object of) {
    try {
      return !field.getType().isPrimitive() && field.trySetAccessible() ? field.get(of) : null;
    } catch (IllegalAccessException _) {
      return null;
    }
  }
}
