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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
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

  /** This is read on the loop. Of a larger value, the same parts are left out in every run. */
  private static final int MOST_PARTS = 4096;

  /** Or bytes. A text that is too long loses its middle. */
  private static final int CHARS_PER_PART = 16;

  /** Of objects that could be no result. One may lead to all of a library's workings. */
  private static final int MOST_OBJECT_DEPTH = 2;

  private static final long UNREADABLE = 0;

  /** These say where work goes, and their text shows it. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          "java\\.net\\.UR[IL]|java\\.io\\.File|sun\\.nio\\.fs\\.\\w+Path"
              + "|jdk\\.internal\\.net\\.http\\.ImmutableHttpRequest");

  /**
   * The JDK's collections that hold their own elements. Any other may stand for an outside store or
   * be shared by threads.
   */
  private static final Pattern PLAIN_COLLECTION =
      Pattern.compile(
          "java\\.util\\.((Array|Linked)List|ArrayDeque|PriorityQueue|Vector|Stack|Hashtable"
              + "|(Hash|LinkedHash|IdentityHash|Tree|Enum|RegularEnum|JumboEnum)(Map|Set)"
              + "|ImmutableCollections|Arrays|Collections\\$(Empty|Singleton|Copies)\\w+)(\\$.*)?");

  private static final ClassValue<Boolean> IS_PLAIN =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return PLAIN_COLLECTION.matcher(type.getName()).matches();
        }
      };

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
  private int partsLeft = MOST_PARTS;
  private int objectDepth;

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

  /** Whether it could be no result or argument, yet can be read: a game's object, or a wrapper. */
  static boolean isObject(Object value, ValueClasses classes) {
    return CollectionWrappers.isReadOnly(value)
        || CollectionWrappers.isShared(value)
        || (hasLastingName(value.getClass())
            && !(value instanceof Record || value instanceof Enum || value instanceof Object[])
            && !classes.include(value.getClass()));
  }

  /** If it {@code mayBeOfAnyClass}, an object that could be no result counts by its class too. */
  Data hash(@Nullable Object value, boolean mayBeOfAnyClass) {
    long rest;
    try {
      rest = hash(value, 0, salt, 0);
    } catch (ConcurrentModificationException _) {
      return Data.UNREADABLE;
    }
    if (mayBeOfAnyClass
        && value != null
        && hasLastingName(value.getClass())
        && isObject(value, classes)) {
      rest = mix(rest, ofText(value.getClass().getSimpleName()));
    }
    if (rest == UNREADABLE) {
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
    return new Data(0, 0, (int) rest | 1, paths, all, fields);
  }

  /** How much was read. */
  int parts() {
    return MOST_PARTS - partsLeft;
  }

  private long hash(@Nullable Object value, long path, long place, int depth) {
    if (partsLeft == 0) {
      return UNREADABLE;
    }
    partsLeft--;
    // What nests deeper than any result may lead in a circle.
    if (depth > Codec.MAX_DEPTH || (value != null && services.containsKey(value))) {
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
      case byte[] it -> ofUnits(salt + 6, it.length, i -> it[i]);
      case Tern _ -> UNREADABLE;
      case Record it -> ofResult(it, path, place, depth + 1);
      case Optional<?> it -> ofSequence(it.stream().toList(), path, place, depth + 1);
      case Map.Entry<?, ?> it when it.getClass().getModule() == Map.class.getModule() ->
          ofEntry(it, path, place, depth + 1);
      case Collection<?> _, Map<?, ?> _ ->
          isPlain(value) || hidesPlain(value, depth)
              ? ofElements(value, path, place, depth + 1)
              : UNREADABLE;
      case Object it when it.getClass().isArray() -> ofArray(it, path, place, depth + 1);
      case Object it when isShownByText(it) -> ofText(it.toString());
      case Object it when classes.include(it.getClass()) -> ofResult(it, path, place, depth + 1);
      case Object it when objectDepth < MOST_OBJECT_DEPTH && hasLastingName(it.getClass()) ->
          ofObject(it, path, place, depth + 1);
      default -> UNREADABLE;
    };
  }

  private static boolean isPlain(Object collection) {
    return IS_PLAIN.get(collection.getClass());
  }

  /** A synchronized collection within another value is there to be changed by threads. */
  private static boolean hidesPlain(Object wrapper, int depth) {
    return (CollectionWrappers.isReadOnly(wrapper)
            || (depth == 0 && CollectionWrappers.isShared(wrapper)))
        && CollectionWrappers.behind(wrapper) instanceof Object hidden
        && (isPlain(hidden) || hidden.getClass() == wrapper.getClass());
  }

  private long ofElements(Object collection, long path, long place, int depth) {
    return switch (collection) {
      case Set<?> it -> ofSet(it, path, place, depth);
      case Map<?, ?> it -> ofSet(it.entrySet(), path, place, depth);
      default -> ofSequence((Collection<?>) collection, path, place, depth);
    };
  }

  private long ofResult(Object holder, long path, long place, int depth) {
    addFields(holder, fieldsOf(holder.getClass()), path, place, depth);
    boolean isVariant =
        Stream.of(holder.getClass().getInterfaces()).anyMatch(it -> !it.getModule().isNamed());
    return mix(salt + 8, isVariant ? classes.idOfVariant(holder.getClass()) : 0);
  }

  /** If it has final fields, they say which it is, and the others are such as counters. */
  private long ofObject(Object holder, long path, long place, int depth) {
    if (nameInService(holder) instanceof String name) {
      return ofText(name);
    }
    List<Field> all = fieldsOf(holder.getClass());
    List<Field> fixed =
        all.stream()
            .filter(it -> Modifier.isFinal(it.getModifiers()) && !it.getName().startsWith("this$"))
            .toList();
    objectDepth++;
    addFields(holder, fixed.isEmpty() ? all : fixed, path, place, depth);
    objectDepth--;
    return mix(salt + 8, 0);
  }

  /**
   * What a service holds, such as its client, is made anew at each start. So it counts only by its
   * field, and not even by that unless the service has another like it.
   */
  private @Nullable String nameInService(Object held) {
    return services.keySet().stream()
        .flatMap(it -> Stream.ofNullable(nameIn(it, held)))
        .min(String::compareTo)
        .orElse(null);
  }

  @SuppressWarnings("ReferenceEquality") // An equal one may be the task's own.
  private static @Nullable String nameIn(Object service, Object held) {
    List<Field> alike =
        fieldsOf(service.getClass()).stream().filter(it -> it.getType().isInstance(held)).toList();
    return alike.stream()
        .filter(it -> read(it, service) == held)
        .map(it -> alike.size() == 1 ? "" : it.getName())
        .findFirst()
        .orElse(null);
  }

  private void addFields(Object holder, List<Field> which, long path, long place, int depth) {
    for (Field field : which) {
      long inner = mix(path, field.getName().hashCode());
      long value = hash(read(field, holder), inner, place, depth);
      // The same code comes to other values in doubles, so they count as another field.
      fields.merge(
          (int) (field.getType() == float.class ? ~inner : inner),
          (int) mix(place, value),
          Integer::sum);
    }
  }

  private long ofEntry(Map.Entry<?, ?> entry, long path, long place, int depth) {
    long key = hash(entry.getKey(), mix(path, -1), place, depth);
    return mix(key, hash(entry.getValue(), path, mix(place, key), depth));
  }

  /** Its order may differ between runs, so each element has an equal share of what is left. */
  private long ofSet(Set<?> elements, long path, long place, int depth) {
    int size = elements.size();
    long hash = mix(salt + 3, size);
    if (size == 0 || size > partsLeft) {
      return hash;
    }
    int share = partsLeft / size;
    int spare = partsLeft % size;
    for (Object element : elements) {
      partsLeft = share;
      hash += mix(0, hash(element, path, place, depth));
      spare += partsLeft;
    }
    partsLeft = spare;
    return hash;
  }

  private long ofSequence(Collection<?> elements, long path, long place, int depth) {
    long hash = mix(salt + 4, elements.size());
    Iterator<?> rest = elements.iterator();
    for (int i = 0; partsLeft > 0 && rest.hasNext(); i++) {
      hash = mix(hash, hash(rest.next(), path, mix(place, i), depth));
    }
    return hash;
  }

  private long ofArray(Object array, long path, long place, int depth) {
    int length = Array.getLength(array);
    long hash = mix(salt + 5, length);
    for (int i = 0; partsLeft > 0 && i < length; i++) {
      hash = mix(hash, hash(Array.get(array, i), path, mix(place, i), depth));
    }
    return hash;
  }

  private long ofText(String text) {
    return ofUnits(salt + 7, text.length(), text::charAt);
  }

  private long ofUnits(long start, int length, IntUnaryOperator unitAt) {
    int read = Math.min(length, (partsLeft + 1) * CHARS_PER_PART);
    long hash = start;
    for (int i = 0; i < read; i++) {
      hash = CallsDigester.stir(hash, unitAt.applyAsInt(i < read / 2 ? i : length - read + i));
    }
    partsLeft = Math.max(0, partsLeft - read / CHARS_PER_PART);
    return mix(hash, length);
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
