package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores an array of objects just as a list of them. */
public record ObjectArrayCodec<E>(Class<?> arrayClass, Codec<E> element)
    implements CompoundCodec<E[]> {
  @Override
  public Shape shape() {
    return new Shape.ListOf(element.shape(), false);
  }

  @Override
  public void write(E @Nullable [] items, Output out, int depth) {
    if (items == null) {
      Sizes.write(Sizes.NULL, out);
      return;
    }
    if (items.getClass() != arrayClass && out.stateWriting() != null) {
      throw new IllegalArgumentException(
          "a %s would be read back as a %s; store an array of the declared type"
              .formatted(items.getClass().getSimpleName(), arrayClass.getSimpleName()));
    }
    ArrayCodecs.note(items, items.length, this, out);
    Sizes.write(items.length, out);
    for (E item : items) {
      element.write(item, out, depth);
    }
  }

  @Override
  public E @Nullable [] readInto(E @Nullable [] unused, Input in, int depth) {
    int size = Sizes.read(in);
    if (size == Sizes.NULL) {
      return null;
    }
    E[] items = allocate(Sizes.capacityFor(size));
    for (int i = 0; i < size; i++) {
      if (i == items.length) {
        items = Arrays.copyOf(items, Math.min(size, 2 * i));
      }
      items[i] = element.read(in, depth);
    }
    return items;
  }

  @Override
  public E[] absent() {
    return allocate(0);
  }

  @Override
  public boolean isAsLoaded(E @Nullable [] items, CollectionCheck check, int depth) {
    return items == null
        || element.isAlwaysAsLoaded()
        || Arrays.stream(items)
            .allMatch(it -> check.visit(depth) && element.isAsLoaded(it, check, depth));
  }

  @Override
  public boolean isAlwaysAsLoaded() {
    return element.isAlwaysAsLoaded();
  }

  @Override
  public Stream<Class<?>> loadedClasses() {
    return Stream.concat(Stream.of(arrayClass), element.loadedClasses());
  }

  @SuppressWarnings("unchecked") // The class is that of E[], erased.
  private E[] allocate(int length) {
    return (E[]) Array.newInstance(arrayClass.getComponentType(), length);
  }
}
