package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores a list, deque or set in the order of its iteration.
 *
 * @param factory makes an empty collection with room for so many elements
 * @param loadedAs the class of what it makes
 */
public record CollectionCodec<E, C extends Collection<E>>(
    Shape shape, Codec<E> element, IntFunction<C> factory, Class<?> loadedAs)
    implements RefillingCodec<C> {

  public static <E, C extends Collection<E>> CollectionCodec<E, C> list(
      Codec<E> element, IntFunction<C> factory) {
    C empty = factory.apply(0);
    Shape shape = new Shape.ListOf(element.shape(), empty instanceof Deque);
    return new CollectionCodec<>(shape, element, factory, empty.getClass());
  }

  public static <E, C extends Collection<E>> CollectionCodec<E, C> set(
      Codec<E> element, IntFunction<C> factory) {
    C empty = factory.apply(0);
    Shape shape =
        new Shape.SetOf(element.shape(), empty instanceof SortedSet || empty instanceof EnumSet);
    return new CollectionCodec<>(shape, element, factory, empty.getClass());
  }

  @Override
  public void write(@Nullable C items, Output out, int depth) {
    if (out.stateWriting() instanceof StateWriting state && shape instanceof Shape.SetOf) {
      state.note(items, shape);
    }
    writeForRefill(items, out, depth);
  }

  @Override
  public void writeForRefill(@Nullable C items, Output out, int depth) {
    if (items == null) {
      Sizes.write(Sizes.NULL, out);
      return;
    }
    if (items instanceof SortedSet<?> sorted) {
      Ordering.requireNatural(sorted.comparator());
    }
    if (out.sharing() instanceof SharedWriting sharing) {
      sharing.note(items, this);
    }
    Collection<E> steady = items.getClass() == loadedAs ? items : copyOf(items);
    Sizes.write(steady.size(), out);
    if (Ordering.isOrdered(items, out)) {
      for (E item : steady) {
        element.write(item, out, depth);
      }
    } else {
      Ordering.writeSorted(steady, (item, bytes) -> element.write(item, bytes, depth), out);
    }
  }

  /** A thread-safe one may change between its size and its elements, and show an element twice. */
  private Collection<E> copyOf(C items) {
    return items instanceof Set && Keys.mayRepeat(items)
        ? new LinkedHashSet<>(items)
        : new ArrayList<>(items);
  }

  @Override
  public @Nullable C readInto(@Nullable C target, Input in, int depth) {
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
  public void replaceContents(C own, @Nullable C other) {
    own.clear();
    if (other != null) {
      own.addAll(other);
    }
  }

  @Override
  public boolean isAsLoaded(@Nullable C items, CollectionCheck check, int depth) {
    return items == null
        || (items.getClass() == loadedAs
            && !CollectionCheck.isRange(items)
            && holdsAsLoaded(items, check, depth));
  }

  /** As {@link #isAsLoaded}, for a collection whose own class is known to come back. */
  public boolean holdsAsLoaded(@Nullable C items, CollectionCheck check, int depth) {
    if (items != null && !element.isAlwaysAsLoaded()) {
      for (E item : items) {
        if (!check.visit(depth) || !element.isAsLoaded(item, check, depth)) {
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
  public C absent() {
    return factory.apply(0);
  }

  @Override
  public Stream<Class<?>> loadedClasses() {
    return Stream.concat(Stream.of(loadedAs), element.loadedClasses());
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
