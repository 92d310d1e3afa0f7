package dev.tern.server.json;

import dev.tern.api.spi.codec.Shape;

/** How a map's keys appear in JSON, whose objects have only strings for keys. */
enum MapKeys {
  /** As the names in an object. */
  TEXT,
  /** As the names in an object, in decimal. */
  DECIMAL,
  /** As the first of each {@code [key, value]} in an array. */
  PAIRED;

  static MapKeys of(Shape key) {
    return switch (key) {
      case Shape.Scalar _, Shape.EnumOf _ -> TEXT;
      case Shape.Boxed(Shape.Primitive primitive) ->
          switch (primitive) {
            case BYTE, SHORT, INT, LONG -> DECIMAL;
            default -> PAIRED;
          };
      default -> PAIRED;
    };
  }
}
