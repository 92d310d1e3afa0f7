package dev.tern.api.spi.codec;

import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A type as bytes see it: enough to skip a value or turn it into JSON, with no class at hand. */
public sealed interface Shape {
  /** The type, much as Java spells it. */
  default String describe() {
    return switch (this) {
      case Primitive primitive -> primitive.name().toLowerCase(Locale.ROOT);
      case Scalar scalar -> scalar.javaName;
      case Boxed(Primitive primitive) -> "boxed " + primitive.describe();
      case ArrayOf(Primitive element) -> element.describe() + "[]";
      case EnumOf enumOf -> enumOf.name();
      case Struct struct -> struct.name();
      case ListOf(Shape element, boolean isDeque) ->
          (isDeque ? "Deque<" : "List<") + element.describe() + ">";
      case SetOf(Shape element, boolean isSorted) ->
          (isSorted ? "SortedSet<" : "Set<") + element.describe() + ">";
      case MapOf(Shape key, Shape value, boolean isSorted) ->
          (isSorted ? "SortedMap<" : "Map<") + key.describe() + ", " + value.describe() + ">";
      case OptionalOf(Shape value) -> "Optional<" + value.describe() + ">";
      case OrNull(Shape value) -> value.describe();
    };
  }

  /** The same without {@link OrNull}, which changes no byte. */
  default Shape bare() {
    return this instanceof OrNull(Shape value) ? value.bare() : this;
  }

  /** What a box, an array, a collection or an {@code Optional} holds. */
  default List<Shape> arguments() {
    return switch (this) {
      case Boxed(Primitive primitive) -> List.of(primitive);
      case ArrayOf(Primitive element) -> List.of(element);
      case ListOf(Shape element, _) -> List.of(element);
      case SetOf(Shape element, _) -> List.of(element);
      case MapOf(Shape key, Shape value, _) -> List.of(key, value);
      case OptionalOf(Shape value) -> List.of(value);
      case OrNull(Shape value) -> value.arguments();
      case Primitive _, Scalar _, EnumOf _, Struct _ -> List.of();
    };
  }

  /** Whether the two are the same but for what they hold: both lists, say, or both structs. */
  default boolean sameKind(Shape other) {
    return bare() instanceof Enum<?>
        ? bare().equals(other.bare())
        : bare().getClass() == other.bare().getClass();
  }

  /**
   * Whether it is a deque, which holds no null, or a sorted set or map, which keeps no order but
   * its own. The bytes of a value do not say so.
   */
  default boolean isRestricted() {
    return switch (bare()) {
      case ListOf list -> list.isDeque();
      case SetOf set -> set.isSorted();
      case MapOf map -> map.isSorted();
      default -> false;
    };
  }

  /** A value of fixed width that cannot be null. */
  enum Primitive implements Shape {
    VOID(0, 0),
    BOOLEAN(1, 1),
    BYTE(2, 1),
    SHORT(3, 2),
    CHAR(4, 2),
    INT(5, 4),
    LONG(6, 8),
    FLOAT(7, 4),
    DOUBLE(8, 8);

    final int code;
    final int widthBytes;

    Primitive(int code, int widthBytes) {
      this.code = code;
      this.widthBytes = widthBytes;
    }

    public int widthBytes() {
      return widthBytes;
    }
  }

  /** A size, and that many bytes. */
  enum Scalar implements Shape {
    STRING(9, "String"),
    INSTANT(10, "Instant"),
    DURATION(11, "Duration"),
    UUID(12, "UUID");

    final int code;
    private final String javaName;

    Scalar(int code, String javaName) {
      this.code = code;
      this.javaName = javaName;
    }
  }

  /** The primitive's width as a size, and the primitive. */
  record Boxed(Primitive primitive) implements Shape {}

  /** A count, and the elements packed little-endian. */
  record ArrayOf(Primitive element) implements Shape {}

  /**
   * The constant's stored name, as a string.
   *
   * @param storedNames of each of the constants, in their order
   */
  record EnumOf(String name, List<String> constants, List<String> storedNames, List<String> dropped)
      implements Shape {
    /** The name that a stored constant has now. One that only another build has keeps its own. */
    public String constantOf(String stored) {
      int index = storedNames.indexOf(stored);
      return index < 0 ? stored : constants.get(index);
    }
  }

  /**
   * A record or a plain class. Its fields are supplied lazily, as they may lead back to it.
   *
   * @param isClass whether a field that is not in the bytes has its initial value, and not zero
   * @param codec null if the type is known only from a description
   */
  record Struct(
      String name,
      Supplier<List<Field>> fields,
      List<String> dropped,
      boolean isClass,
      @Nullable Codec<?> codec)
      implements Shape {
    public Struct(
        String name, Supplier<List<Field>> fields, List<String> dropped, boolean isClass) {
      this(name, fields, dropped, isClass, null);
    }

    public Struct(String name, Supplier<List<Field>> fields) {
      this(name, fields, List.of(), false);
    }
  }

  /** A count, and the elements. */
  record ListOf(Shape element, boolean isDeque) implements Shape {}

  /** A count, and the elements. */
  record SetOf(Shape element, boolean isSorted) implements Shape {}

  /** A count, and keys and values by turns. */
  record MapOf(Shape key, Shape value, boolean isSorted) implements Shape {}

  /** A count of 0 or 1, and the value. */
  record OptionalOf(Shape value) implements Shape {}

  /** Declared {@code @Nullable}. The bytes are the same, but JSON callers may pass null. */
  record OrNull(Shape value) implements Shape {}
}
