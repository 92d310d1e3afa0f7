package dev.tern.core.task;

import dev.tern.api.Tern;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.Shape.Scalar;
import dev.tern.core.schema.ValueClasses;
import dev.tern.core.task.CapturedValue.Data;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes one value that work has captured. As {@link CallsDigester} does, and in the same words, it
 * leaves out what a build may change. Logs hold these hashes, so they are part of the disk format.
 */
final class ValueHasher {
  /** Of more, those with the lowest paths are listed. */
  private static final int MOST_FIELDS = 32;

  /** More than any result has. */
  private static final int MOST_PARTS = 1 << 23;

  private static final long UNREADABLE = 0;

  /** These say where work goes, and their text shows it. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          "java\\.net\\.UR[IL]|java\\.io\\.File|sun\\.nio\\.fs\\.\\w+Path"
              + "|jdk\\.internal\\.net\\.http\\.ImmutableHttpRequest");

  private static final Pattern OF_RUNTIME = Pattern.compile("dev\\.tern\\.(api|core|server)\\.");

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
              .flatMap(it -> Stream.of(it.getDeclaredFields()))
              .filter(it -> (it.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
              .filter(Field::trySetAccessible)
              .toList();
        }
      };

  private final ValueClasses classes;
  private final long salt;
  private final IdentityHashMap<Object, Boolean> services;
  private final TreeMap<Integer, Integer> fields = new TreeMap<>();
  private int parts;

  ValueHasher(ValueClasses classes, long salt, IdentityHashMap<Object, Boolean> services) {
    this.classes = classes;
    this.salt = salt;
    this.services = services;
  }

  /** Those of its instances that can be read, as they are declared. */
  static List<Field> fieldsOf(Class<?> type) {
    return FIELDS.get(type);
  }

  static @Nullable Object read(Field field, Object holder) {
    try {
      return field.get(holder);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** If it {@code mayBeOfAnyClass}, an object that cannot be read is known by its class. */
  Data hash(@Nullable Object value, boolean mayBeOfAnyClass) {
    long rest;
    try {
      rest = hash(value, 0, salt, 0);
    } catch (ConcurrentModificationException _) {
      return Data.UNREADABLE;
    }
    if (rest == UNREADABLE
        && mayBeOfAnyClass
        && value != null
        && hasLastingName(value.getClass())) {
      rest = ofText(value.getClass().getSimpleName());
    }
    if (rest == UNREADABLE || parts > MOST_PARTS) {
      return Data.UNREADABLE;
    }
    int paths = 0;
    int all = 0;
    for (Map.Entry<Integer, Integer> field : fields.entrySet()) {
      paths = (int) mix(paths, field.getKey()) | 1;
      all = (int) mix(all, field.getValue());
    }
    while (fields.size() > MOST_FIELDS) {
      fields.pollLastEntry();
    }
    return new Data(0, (int) rest | 1, paths, all, fields);
  }

  /** How much was read. */
  int parts() {
    return parts;
  }

  private long hash(@Nullable Object value, long path, long place, int depth) {
    // What nests deeper than any result may lead in a circle.
    parts = depth > Codec.MAX_DEPTH ? MOST_PARTS + 1 : parts + 1;
    if (parts > MOST_PARTS || (value != null && services.containsKey(value))) {
      return UNREADABLE;
    }
    return switch (value) {
      case null -> mix(salt, 0);
      case String it -> ofText(it);
      case Boolean _, Character _ -> ofText(value.toString());
      case Byte _, Short _, Integer _, Long _ -> mix(salt + 1, ((Number) value).longValue());
      case Float _, Double _ ->
          mix(salt + 2, Double.doubleToLongBits(((Number) value).doubleValue()));
      case Enum<?> it -> ofText(classes.storedNameOf(it));
      case byte[] it -> ofBytes(it);
      case Tern _ -> UNREADABLE;
      case Record it -> ofFields(it, path, place, depth + 1);
      case Optional<?> it -> ofSequence(it.stream().toList(), path, place, depth + 1);
      case Map.Entry<?, ?> it -> ofEntry(it, path, place, depth + 1);
      // Threads share these, so they are no part of one task.
      case Object it when it.getClass().getPackageName().equals("java.util.concurrent") ->
          UNREADABLE;
      case Set<?> it -> ofSet(it, path, place, depth + 1);
      case Map<?, ?> it -> ofSet(it.entrySet(), path, place, depth + 1);
      case Collection<?> it -> ofSequence(it, path, place, depth + 1);
      case Object it when it.getClass().isArray() -> ofArray(it, path, place, depth + 1);
      case Object it when isShownByText(it) -> ofText(it.toString());
      case Object it when classes.include(it.getClass()) -> ofFields(it, path, place, depth + 1);
      default -> UNREADABLE;
    };
  }

  private long ofFields(Object holder, long path, long place, int depth) {
    for (Field field : fieldsOf(holder.getClass())) {
      long inner = mix(path, field.getName().hashCode());
      long value = hash(read(field, holder), inner, place, depth);
      // The same code comes to other values in doubles, so they count as another field.
      fields.merge(
          (int) (field.getType() == float.class ? ~inner : inner),
          (int) mix(place, value),
          Integer::sum);
    }
    boolean isVariant =
        Stream.of(holder.getClass().getInterfaces()).anyMatch(it -> !it.getModule().isNamed());
    return mix(salt + 8, isVariant ? classes.idOfVariant(holder.getClass()) : 0);
  }

  private long ofEntry(Map.Entry<?, ?> entry, long path, long place, int depth) {
    long key = hash(entry.getKey(), mix(path, -1), place, depth);
    return mix(key, hash(entry.getValue(), path, mix(place, key), depth));
  }

  private long ofSet(Set<?> elements, long path, long place, int depth) {
    long hash = mix(salt + 3, elements.size());
    for (Object element : elements) {
      hash += mix(0, hash(element, path, place, depth));
    }
    return hash;
  }

  private long ofSequence(Collection<?> elements, long path, long place, int depth) {
    long hash = mix(salt + 4, elements.size());
    int index = 0;
    for (Object element : elements) {
      hash = mix(hash, hash(element, path, mix(place, index++), depth));
    }
    return hash;
  }

  private long ofArray(Object array, long path, long place, int depth) {
    long hash = salt + 5;
    for (int i = 0; i < Array.getLength(array); i++) {
      hash = mix(hash, hash(Array.get(array, i), path, mix(place, i), depth));
    }
    return hash;
  }

  private long ofBytes(byte[] bytes) {
    long hash = salt + 6;
    for (byte it : bytes) {
      hash = CallsDigester.stir(hash, it);
    }
    parts += bytes.length / Long.SIZE;
    return mix(hash, bytes.length);
  }

  private long ofText(String text) {
    long hash = salt + 7;
    for (int i = 0; i < text.length(); i++) {
      hash = CallsDigester.stir(hash, text.charAt(i));
    }
    parts += text.length() / Long.SIZE;
    return mix(hash, text.length());
  }

  private static boolean isShownByText(Object value) {
    return Stream.of(Scalar.values()).anyMatch(it -> it.javaClass().isInstance(value))
        || ADDRESS.matcher(value.getClass().getName()).matches();
  }

  private static boolean hasLastingName(Class<?> type) {
    return !type.getModule().isNamed()
        && !OF_RUNTIME.matcher(type.getName()).lookingAt()
        && !type.isHidden()
        && !type.isSynthetic()
        && !Proxy.isProxyClass(type)
        && !type.getSimpleName().contains("$");
  }

  private static long mix(long hash, long value) {
    return CallsDigester.mix(hash, value);
  }
}
