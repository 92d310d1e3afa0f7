package dev.tern.api.spi.codec;

import dev.tern.api.spi.Malformed;

/** Keeps the elements of a set, and the keys of a map, apart. */
final class Keys {
  private Keys() {}

  /**
   * Objects if keys that were written as two have been read as one. That takes the application's
   * {@code equals}, which another build may have changed. Tern's own values that are read as equal
   * were equal as they were written, as when a JSON caller lists a string twice.
   */
  static void requireAll(int written, int read, Codec<?> key) {
    if (read < written && holdsStruct(key.shape())) {
      throw new Malformed(
          "%d different values of %s are read as %d; keep what tells them apart in its equals"
              .formatted(written, key.shape().describe(), read));
    }
  }

  private static boolean holdsStruct(Shape shape) {
    return shape.bare() instanceof Shape.Struct
        || shape.arguments().stream().anyMatch(Keys::holdsStruct);
  }
}
