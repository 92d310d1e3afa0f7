package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stores a map in the order of its iteration.
 *
 * @param factory makes an empty map with room for so many entries
 */
public record MapCodec<K, V, M extends Map<K, V>>(
    Shape shape, Codec<K> key, Codec<V> value, IntFunction<M> factory) implements Codec<M> {

  public MapCodec(Codec<K> key, Codec<V> value, IntFunction<M> factory) {
    this(
        new Shape.MapOf(key.shape(), value.shape(), factory.apply(0) instanceof SortedMap),
        key,
        value,
        factory);
  }

  @Override
  public void write(@Nullable M map, Output out, int depth) {
    if (out.stateWriting() instanceof StateWriting state) {
      state.note(map, shape);
    }
    writeForRefill(map, out, depth);
  }

  /** Writes the map of a final field, which keeps its class when it is loaded. */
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
    Sizes.write(map.size(), out);
    if (Ordering.isOrdered(map)) {
      for (Map.Entry<K, V> entry : map.entrySet()) {
        writeEntry(entry, out, depth);
      }
    } else {
      Ordering.writeSorted(map.entrySet(), (entry, bytes) -> writeEntry(entry, bytes, depth), out);
    }
  }

  @Override
  public @Nullable M read(Input in, int depth) {
    int size = Sizes.read(in);
    return size == Sizes.NULL
        ? null
        : fill(factory.apply(Sizes.capacityFor(size)), size, in, depth);
  }

  /** Reads into the map that a final field already holds. */
  public void refill(M map, Input in, int depth) {
    map.clear();
    fill(map, Sizes.read(in), in, depth);
  }

  @Override
  public M absent() {
    return factory.apply(0);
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
    Keys.requireAll(size, map.size(), key);
    return map;
  }
}
