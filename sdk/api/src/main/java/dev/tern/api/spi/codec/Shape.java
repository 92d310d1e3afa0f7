package dev.tern.api.spi.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A type as bytes see it: enough to skip a value or turn it into JSON, with no class at hand. */
public sealed interface Shape {
  /** The type, much as Java spells it. */
  default String describe() {
    return switch (this) {
      case Primitive primitive -> primitive.name().toLowerCase(Locale.ROOT);
      case Scalar scalar -> scalar.javaClass.getSimpleName();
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

  /**
   * A small number that tells this type from others, down to the structs in it, whose fields bear
   * their own types. It is 0 for {@code void}.
   */
  default int mark() {
    return Signatures.markOf(this);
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

  /** Whether it is or holds a record, a class or a sealed type. */
  default boolean holdsStruct() {
    return bare() instanceof Struct || arguments().stream().anyMatch(Shape::holdsStruct);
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
    STRING(9, String.class),
    INSTANT(10, Instant.class),
    DURATION(11, Duration.class),
    UUID(12, java.util.UUID.class),
    BIG_DECIMAL(21, BigDecimal.class),
    BIG_INTEGER(22, BigInteger.class),
    LOCAL_DATE(23, LocalDate.class),
    LOCAL_TIME(24, LocalTime.class),
    LOCAL_DATE_TIME(25, LocalDateTime.class),
    OFFSET_TIME(26, OffsetTime.class),
    OFFSET_DATE_TIME(27, OffsetDateTime.class),
    ZONED_DATE_TIME(28, ZonedDateTime.class),
    ZONE_ID(29, ZoneId.class),
    ZONE_OFFSET(30, ZoneOffset.class),
    PERIOD(31, Period.class),
    YEAR(32, Year.class),
    YEAR_MONTH(33, YearMonth.class),
    MONTH_DAY(34, MonthDay.class);

    final int code;
    private final Class<?> javaClass;

    Scalar(int code, Class<?> javaClass) {
      this.code = code;
      this.javaClass = javaClass;
    }

    public Class<?> javaClass() {
      return javaClass;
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
   * A record, a plain class or a sealed type. Its fields are supplied lazily, as they may lead back
   * to it.
   *
   * @param isClass whether a field that is not in the bytes has its initial value, and not zero
   * @param isUnion whether it is a sealed type. Its fields are then its variants, by the names of
   *     their classes, and a value has exactly one of them.
   * @param codec null if the type is known only from a description
   */
  record Struct(
      String name,
      Supplier<List<Field>> fields,
      List<String> dropped,
      boolean isClass,
      boolean isUnion,
      @Nullable Codec<?> codec)
      implements Shape {
    /** Names the variant, wherever a value of a sealed type is shown as a map. */
    public static final String VARIANT_KEY = "$type";

    /** Holds a variant that has no fields to show beside its name, such as an enum's constant. */
    public static final String VALUE_KEY = "value";

    public Struct(
        String name,
        Supplier<List<Field>> fields,
        List<String> dropped,
        boolean isClass,
        @Nullable Codec<?> codec) {
      this(name, fields, dropped, isClass, false, codec);
    }

    public Struct(
        String name, Supplier<List<Field>> fields, List<String> dropped, boolean isClass) {
      this(name, fields, dropped, isClass, null);
    }

    public Struct(String name, Supplier<List<Field>> fields) {
      this(name, fields, List.of(), false);
    }

    /** Its fields, and those that it {@linkplain Field#isMigrated migrates}. */
    public List<Field> readableFields() {
      return codec instanceof CompoundCodec<?> it && !it.migrated().isEmpty()
          ? Stream.concat(fields.get().stream(), it.migrated().stream()).toList()
          : fields.get();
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
