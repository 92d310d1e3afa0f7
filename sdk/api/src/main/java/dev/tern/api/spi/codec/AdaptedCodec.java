package dev.tern.api.spi.codec;

import dev.tern.api.Adapter;
import dev.tern.api.ValueAdapter;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a class as what its {@link Adapter} makes of it. The bytes do not show that there is one.
 *
 * @param isMutable whether an object that is held twice must come back as one. It then takes the
 *     {@linkplain Links place} of its stored form, whose codec is a compound one.
 * @param holdsCollections whether its type arguments have any that a load might replace
 */
public record AdaptedCodec<T, S>(
    Class<?> adapted,
    Adapter<T, S> adapter,
    Codec<S> stored,
    boolean isMutable,
    boolean holdsCollections)
    implements CompoundCodec<T> {
  @Override
  public Shape shape() {
    return stored.shape();
  }

  @Override
  public void write(@Nullable T value, Output out, int depth) {
    if (value == null) {
      Sizes.write(Sizes.NULL, out);
      return;
    }
    S form = Objects.requireNonNull(adapter.toStored(value), "an adapter's toStored gave null");
    if (!(out.sharing() instanceof SharedWriting sharing)) {
      stored.write(form, out, depth);
    } else if (isMutable) {
      sharing.noteAdapted(value, this);
      stored.write(form, out, depth);
    } else {
      sharing.passAll(() -> stored.write(form, out, depth));
    }
  }

  @Override
  public @Nullable T read(Input in, int depth) {
    return isMutable ? CompoundCodec.super.read(in, depth) : restore(stored.read(in, depth));
  }

  @Override
  public @Nullable T readInto(@Nullable T unused, Input in, int depth) {
    return restore(((CompoundCodec<S>) stored).readInto(null, in, depth));
  }

  @Override
  public boolean isAsLoaded(@Nullable T value, CollectionCheck check, int depth) {
    return value == null || isAlwaysAsLoaded();
  }

  @Override
  public boolean isAlwaysAsLoaded() {
    return !isMutable || (adapter.behavesAsLoaded() && !holdsCollections);
  }

  @Override
  public Stream<Class<?>> loadedClasses() {
    return Stream.concat(Stream.of(adapted), stored.loadedClasses());
  }

  boolean isValue() {
    return adapter instanceof ValueAdapter;
  }

  private @Nullable T restore(@Nullable S form) {
    if (form == null) {
      return null;
    }
    int written = sizeOf(form);
    T value;
    int read = written;
    try {
      value = Objects.requireNonNull(adapter.fromStored(form));
      if ((value instanceof Set || value instanceof Map) && sizeOf(value) < written) {
        // The adapter need not store one element for each.
        read = sizeOf(adapter.toStored(value));
      }
    } catch (RuntimeException objection) {
      throw Structs.declined(adapted.getSimpleName(), objection);
    }
    if (read < written) {
      throw Keys.merged(written, read, "the keys of a " + adapted.getSimpleName());
    }
    return value;
  }

  private static int sizeOf(Object value) {
    return switch (value) {
      case Collection<?> items -> items.size();
      case Map<?, ?> map -> map.size();
      case Object[] items -> items.length;
      default -> 0;
    };
  }
}
