package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import org.jspecify.annotations.Nullable;

/** The codec of a collection or map: what a final field may hold, and a load then fills. */
public interface RefillingCodec<T> extends CompoundCodec<T> {
  /** The class that it is read back as. */
  Class<?> loadedAs();

  /** Writes the collection of a final field, which keeps its class when it is loaded. */
  void writeForRefill(@Nullable T own, Output out, int depth);

  /** Gives a final field's collection the contents of another. */
  void replaceContents(T own, @Nullable T other);

  /** Reads into the collection that a final field already holds. */
  @SuppressWarnings("ReferenceEquality")
  default void refill(T own, Input in, int depth) {
    T found =
        in.sharing() instanceof SharedReading sharing
            ? sharing.refill(this, own, in, depth)
            : readInto(own, in, depth);
    if (found != own) {
      replaceContents(own, found);
    }
  }
}
