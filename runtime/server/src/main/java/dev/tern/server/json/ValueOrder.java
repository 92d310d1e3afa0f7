package dev.tern.server.json;

import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Shape.Primitive;
import dev.tern.api.spi.codec.Shape.Scalar;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.UUID;

/** Compares two values of one type by what they mean, given as they are spelled in JSON. */
final class ValueOrder {
  private static final OptionalInt UNORDERED = OptionalInt.empty();

  private ValueOrder() {}

  /**
   * Empty if the two differ and have no order, as a number has none with NaN. Throws {@link
   * IllegalArgumentException}, {@link ArithmeticException} or {@link DateTimeException} if {@code
   * given} is no such value.
   */
  static OptionalInt between(Shape shape, String stored, String given) {
    return switch (shape) {
      case Shape.Boxed(Primitive primitive) -> between(primitive, stored, given);
      case Primitive.BOOLEAN -> OptionalInt.of(Boolean.compare(truth(stored), truth(given)));
      case Primitive.FLOAT, Primitive.DOUBLE -> ofFloats(stored, given);
      case Primitive.BYTE, Primitive.SHORT, Primitive.INT, Primitive.LONG, Scalar.BIG_INTEGER ->
          between(Scalar.BIG_DECIMAL, stored, given);
      case Scalar.ZONE_OFFSET ->
          OptionalInt.of(
              ZoneOffset.of(stored).getTotalSeconds() - ZoneOffset.of(given).getTotalSeconds());
      case Scalar scalar ->
          ofScalars(ScalarText.parse(scalar, stored), ScalarText.parse(scalar, given));
      case Shape.EnumOf it -> ofConstants(it, stored, given);
      default -> OptionalInt.of(stored.compareTo(given));
    };
  }

  /** What a value must be for {@link #between} to take it. */
  static String expected(Shape shape) {
    return switch (shape) {
      case Shape.Boxed(Primitive primitive) -> expected(primitive);
      case Primitive.BOOLEAN -> "true or false";
      case Scalar scalar -> ScalarText.expected(scalar);
      case Shape.EnumOf it -> "one of " + it.constants();
      default -> "a number";
    };
  }

  private static boolean truth(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("no truth value");
    };
  }

  private static OptionalInt ofFloats(String stored, String given) {
    double first = Double.parseDouble(stored);
    double second = Double.parseDouble(given);
    if (Double.isNaN(first) != Double.isNaN(second)) {
      return UNORDERED;
    }
    return OptionalInt.of(first == second ? 0 : Double.compare(first, second));
  }

  /** A shape does not know the order of their declaration. */
  private static OptionalInt ofConstants(Shape.EnumOf type, String stored, String given) {
    if (!type.constants().contains(given) && !type.dropped().contains(given)) {
      throw new IllegalArgumentException("no such constant");
    }
    return stored.equals(given) ? OptionalInt.of(0) : UNORDERED;
  }

  @SuppressWarnings("unchecked") // Both were parsed as one class.
  private static OptionalInt ofScalars(Object stored, Object given) {
    return switch (stored) {
      case Period it -> it.equals(given) ? OptionalInt.of(0) : UNORDERED;
      default ->
          OptionalInt.of(((Comparable<Object>) meaningOf(stored)).compareTo(meaningOf(given)));
    };
  }

  /** Times with an offset are equal if they are the same moment. */
  private static Object meaningOf(Object value) {
    return switch (value) {
      case OffsetDateTime it -> it.toInstant();
      case ZonedDateTime it -> it.toInstant();
      case OffsetTime it ->
          it.toLocalTime().toNanoOfDay() - it.getOffset().getTotalSeconds() * 1_000_000_000L;
      case ZoneId it -> it.getId();
      case UUID it -> it.toString();
      default -> value;
    };
  }
}
