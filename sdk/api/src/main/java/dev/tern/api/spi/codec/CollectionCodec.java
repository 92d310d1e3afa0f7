package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.Collection;
import java.util.Deque;
import java.util.SortedSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stores a list, deque or set in the order of its iteration.
 *
 * @param factory makes an empty collection with room for so many elements
 */
public record CollectionCodec<E, C extends Collection<E>>(
    Shape shape, Codec<E> element, IntFunction<C> factory) implements Codec<C> {

  public static <E, C extends Collection<E>> CollectionCodec<E, C> list(
      Codec<E> element, IntFunction<C> factory) {
    boolean isDeque = factory.apply(0) instanceof Deque;
    return new CollectionCodec<>(new Shape.ListOf(element.shape(), isDeque), element, factory);
  }

  public static <E, C extends Collection<E>> CollectionCodec<E, C> set(
      Codec<E> element, IntFunction<C> factory) {
    boolean isSorted = factory.apply(0) instanceof SortedSet;
    return new CollectionCodec<>(new Shape.SetOf(element.shape(), isSorted), element, factory);
  }

  @Override
  public void write(@Nullable C items, Output out, int depth) {
    if (out.stateWriting() instanceof StateWriting state && shape instanceof Shape.SetOf) {
      state.note(items, shape);
    }
    writeForRefill(items, out, depth);
  }

  /** Writes the collection of a final field, which keeps its class when it is loaded. */
  public void writeForRefill(@Nullable C items, Output out, int depth) {
    if (items == null) {
      Sizes.write(Sizes.NULL, out);
      return;
    }
    if (items instanceof SortedSet<?> sorted) {
      Ordering.requireNatural(sorted.comparator());
    }
    Sizes.write(items.size(), out);
    if (Ordering.isOrdered(items)) {
      for (E item : items) {
        element.write(item, out, depth);
      }
    } else {
      Ordering.writeSorted(items, (item, bytes) -> element.write(item, bytes, depth), out);
    }
  }

  @Override
  public @Nullable C read(Input in, int depth) {
    int size = Sizes.read(in);
    return size == Sizes.NULL
        ? null
        : fill(factory.apply(Sizes.capacityFor(size)), size, in, depth);
  }

  /** Reads into the collection that a final field already holds. */
  public void refill(C items, Input in, int depth) {
    items.clear();
    fill(items, Sizes.read(in), in, depth);
  }

  @Override
  public C absent() {
    return factory.apply(0);
  }

  private C fill(C items, int size, Input in, int depth) {
    for (int left = size; left > 0; left--) {
      E item = element.read(in, depth);
      try {
        items.add(item);
      } catch (NullPointerException e) {
        throw new Malformed("this " + shape.describe() + " cannot hold null");
      }
    }
    Keys.requireAll(size, items.size(), element);
    return items;
  }
}
