package dev.tern.api.spi.codec;

import dev.tern.api.Adapter;
import dev.tern.api.ValueAdapter;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.NewerArgument;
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
    int newerBefore = UnknownFields.newerIn(in);
    return isMutable
        ? CompoundCodec.super.read(in, depth)
        : restore(stored.read(in, depth), in, newerBefore);
  }

  @Override
  public @Nullable T readInto(@Nullable T unused, Input in, int depth) {
    int newerBefore = UnknownFields.newerIn(in);
    return restore(((CompoundCodec<S>) stored).readInto(null, in, depth), in, newerBefore);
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

  /** A class may keep a set inside, whose keys another build no longer tells apart. */
  private @Nullable T restore(@Nullable S form, Input in, int newerBefore) {
    if (form == null) {
      return null;
    }
    T value;
    int written;
    int read;
    try {
      written = elementsIn(form);
      value = Objects.requireNonNull(adapter.fromStored(form));
      // A state was checked as it was saved. An argument may be for the class to tidy up.
      boolean mustKeepAll =
          in.addedValues() != null || value instanceof Set || value instanceof Map;
      read = mustKeepAll && written > 1 ? elementsIn(adapter.toStored(value)) : written;
    } catch (RuntimeException objection) {
      throw Structs.declined(adapted.getSimpleName(), objection);
    }
    if (read < written) {
      throw Keys.merged(written, read, "the elements of a " + adapted.getSimpleName());
    }
    int newer = in.addedValues() == null ? 0 : UnknownFields.newerIn(in) - newerBefore;
    if (newer > 0
        && UnknownFields.keptWith(in).newerWrittenBy(out -> write(value, out, 0)) < newer) {
      throw new NewerArgument(
          "a later build stores a field of %s that this one's adapter would lose; upgrade this one"
              .formatted(adapted.getSimpleName()));
    }
    return value;
  }

  /** Counts those of all the collections in a stored form, at any depth. */
  private int elementsIn(S form) {
    if (!(stored instanceof CompoundCodec) || stored.shape() instanceof Shape.ArrayOf) {
      return 0;
    }
    SharedWriting met = new SharedWriting();
    Output out = new Output();
    out.setSharing(met);
    stored.write(form, out, 0);
    return met.notes().stream().mapToInt(it -> sizeOf(it.object())).sum();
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
