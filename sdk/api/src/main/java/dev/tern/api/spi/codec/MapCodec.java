package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores a map in the order of its iteration.
 *
 * @param factory makes an empty map with room for so many entries
 * @param loadedAs the class of what it makes
 */
public record MapCodec<K, V, M extends Map<K, V>>(
    Shape shape, Codec<K> key, Codec<V> value, IntFunction<M> factory, Class<?> loadedAs)
    implements RefillingCodec<M> {

  public MapCodec(Codec<K> key, Codec<V> value, IntFunction<M> factory) {
    this(
        new Shape.MapOf(key.shape(), value.shape(), sorts(factory.apply(0))),
        key,
        value,
        factory,
        factory.apply(0).getClass());
  }

  @Override
  public void write(@Nullable M map, Output out, int depth) {
    if (out.stateWriting() instanceof StateWriting state) {
      state.note(map, shape);
    }
    writeForRefill(map, out, depth);
  }

  @Override
  public void writeForRefill(@Nullable M map, Output out, int depth) {
    if (map == null) {
      Sizes.write(Sizes.NULL, out);
      return;
    }
    if (map instanceof SortedMap<?, ?> sorted) {
      Ordering.requireNatural(sorted.comparator());
    }
    if (map instanceof IdentityHashMap) {
      throw new IllegalArgumentException(
          "an IdentityHashMap would lose equal keys when read back; use a LinkedHashMap");
    }
    if (out.sharing() instanceof SharedWriting sharing) {
      sharing.note(map, this);
    }
    Collection<Map.Entry<K, V>> entries = map.getClass() == loadedAs ? map.entrySet() : copyOf(map);
    Sizes.write(entries.size(), out);
    if (Ordering.isOrdered(map, out)) {
      for (Map.Entry<K, V> entry : entries) {
        writeEntry(entry, out, depth);
      }
    } else {
      Ordering.writeSorted(entries, (entry, bytes) -> writeEntry(entry, bytes, depth), out);
    }
  }

  /** A thread-safe map may change between its size and its entries, and show a key twice. */
  private Collection<Map.Entry<K, V>> copyOf(M map) {
    if (Keys.mayRepeat(map.keySet())) {
      return new LinkedHashMap<>(map).entrySet();
    }
    List<Map.Entry<K, V>> entries = new ArrayList<>();
    map.forEach((itsKey, itsValue) -> entries.add(new SimpleImmutableEntry<>(itsKey, itsValue)));
    return entries;
  }

  @Override
  public @Nullable M readInto(@Nullable M target, Input in, int depth) {
    int size = Sizes.read(in);
    if (size == Sizes.NULL) {
      return null;
    }
    if (target != null) {
      target.clear();
    }
    return fill(target != null ? target : factory.apply(Sizes.capacityFor(size)), size, in, depth);
  }

  @Override
  public void replaceContents(M own, @Nullable M other) {
    own.clear();
    if (other != null) {
      own.putAll(other);
    }
  }

  @Override
  public boolean isAsLoaded(@Nullable M map, CollectionCheck check, int depth) {
    return map == null || (map.getClass() == loadedAs && holdsAsLoaded(map, check, depth));
  }

  /** As {@link #isAsLoaded}, for a map whose own class is known to come back. */
  public boolean holdsAsLoaded(@Nullable M map, CollectionCheck check, int depth) {
    if (map != null && !(key.isAlwaysAsLoaded() && value.isAlwaysAsLoaded())) {
      for (Map.Entry<K, V> entry : map.entrySet()) {
        if (!check.visit(depth)
            || !key.isAsLoaded(entry.getKey(), check, depth)
            || !value.isAsLoaded(entry.getValue(), check, depth)) {
          return false;
        }
      }
    }
    return true;
  }

  @Override
  public boolean isAlwaysAsLoaded() {
    return false;
  }

  @Override
  public M absent() {
    return factory.apply(0);
  }

  @Override
  public Stream<Class<?>> loadedClasses() {
    return Stream.concat(
        Stream.of(loadedAs), Stream.concat(key.loadedClasses(), value.loadedClasses()));
  }

  private static boolean sorts(Map<?, ?> map) {
    return map instanceof SortedMap || map instanceof EnumMap;
  }

  private void writeEntry(Map.Entry<K, V> entry, Output out, int depth) {
    key.write(entry.getKey(), out, depth);
    value.write(entry.getValue(), out, depth);
  }

  private M fill(M map, int size, Input in, int depth) {
    for (int left = size; left > 0; left--) {
      K nextKey = key.read(in, depth);
      V nextValue = value.read(in, depth);
      try {
        map.put(nextKey, nextValue);
      } catch (NullPointerException e) {
        throw new Malformed("this " + shape.describe() + " cannot hold null");
      }
    }
    Keys.requireAllOfMap(size, map.size(), key);
    return map;
  }
}
