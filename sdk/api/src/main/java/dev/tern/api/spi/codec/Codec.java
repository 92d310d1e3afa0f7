package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes and reads values of one Java type. {@code depth} counts the structs around the value. */
public interface Codec<T extends @Nullable Object> {
  /** The deepest nesting of structs. It stops hostile input, and objects that hold themselves. */
  int MAX_DEPTH = 64;

  Shape shape();

  void write(@Nullable T value, Output out, int depth);

  /** Throws {@link dev.tern.api.spi.Malformed} if the bytes hold no such value. */
  @Nullable T read(Input in, int depth);

  /** What a record's component is, if it was added after the record was stored. */
  default @Nullable T absent() {
    return null;
  }

  /** Whether each collection in the value is as a load would make it. */
  default boolean isAsLoaded(@Nullable T value, CollectionCheck check, int depth) {
    return true;
  }

  /** Whether {@link #isAsLoaded} holds for every value. */
  default boolean isAlwaysAsLoaded() {
    return true;
  }

  /**
   * The classes that are read where the shape leaves a choice, as between a list and an array. Two
   * places can share an object only if these agree.
   */
  default Stream<Class<?>> loadedClasses() {
    return Stream.empty();
  }
}
