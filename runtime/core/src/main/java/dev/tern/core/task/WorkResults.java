package dev.tern.core.task;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Utf8;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.ScalarCodecs;
import dev.tern.api.spi.codec.Shape.Scalar;
import dev.tern.core.Limits;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The results of blocking work, as a task's log holds them. No codec is generated for them, since
 * their types show only in the bodies of methods. So a value names its class, and a record its
 * components. Only records, enums and arrays are ever made by name.
 */
final class WorkResults {
  /** The first byte of a value. On disk by ordinal. */
  enum Tag {
    NULL,
    BOOLEAN,
    INT,
    LONG,
    STRING,
    BYTES,
    /** No result, but the {@link ExceptionBytes} of what the work threw. */
    THROWN,
    /** Text with half of a surrogate pair, to the end of the value. */
    CHARS,
    BYTE,
    SHORT,
    CHAR,
    FLOAT,
    DOUBLE,
    SCALAR,
    ENUM,
    OPTIONAL,
    LIST,
    SET,
    MAP,
    ARRAY,
    RECORD;

    private static final Tag[] ALL = values();

    Output begin(Output out) {
      return out.writeByte(ordinal());
    }
  }

  private WorkResults() {}

  /** Throws {@link Malformed}, with the reason, if the log cannot hold the value. */
  static byte[] write(@Nullable Object value) {
    try {
      return encode(value, 0);
    } catch (ReflectiveOperationException e) {
      throw new Malformed("a component of a record cannot be read: " + e.getCause());
    }
  }

  /** Throws {@link Malformed} if this loader's classes cannot take the value as it was logged. */
  static @Nullable Object read(byte[] bytes, ClassLoader loader) {
    try {
      return decode(bytes, loader);
    } catch (ReflectiveOperationException | IllegalArgumentException | LinkageError e) {
      throw new Malformed(
          "the result of blocking work does not fit this build: "
              + (e.getCause() == null ? e : e.getCause()));
    }
  }

  private static byte[] encode(@Nullable Object value, int depth)
      throws ReflectiveOperationException {
    if (depth > Codec.MAX_DEPTH) {
      throw new Malformed("it nests more than " + Codec.MAX_DEPTH + " deep");
    }
    Output out = new Output();
    switch (value) {
      case null -> Tag.NULL.begin(out);
      case Boolean it -> Tag.BOOLEAN.begin(out).writeBoolean(it);
      case Byte it -> Tag.BYTE.begin(out).writeInt(it);
      case Short it -> Tag.SHORT.begin(out).writeInt(it);
      case Character it -> Tag.CHAR.begin(out).writeInt(it);
      case Integer it -> Tag.INT.begin(out).writeInt(it);
      case Long it -> Tag.LONG.begin(out).writeLong(it);
      case Float it -> Tag.FLOAT.begin(out).writeInt(Float.floatToIntBits(it));
      case Double it -> Tag.DOUBLE.begin(out).writeLong(Double.doubleToLongBits(it));
      case String it -> writeText(it, out);
      case byte[] it -> {
        requireRoom(it.length);
        Tag.BYTES.begin(out).writeBytes(it);
      }
      case Enum<?> it ->
          Tag.ENUM.begin(out).writeString(it.getDeclaringClass().getName()).writeString(it.name());
      case Record it -> writeRecord(it, out, depth);
      case Optional<?> it -> writePart(it.orElse(null), Tag.OPTIONAL.begin(out), depth);
      case List<?> it -> writeParts(it, Tag.LIST.begin(out), depth);
      case Set<?> it -> writeParts(it, Tag.SET.begin(out), depth);
      case Map<?, ?> it -> {
        Tag.MAP.begin(out);
        for (Map.Entry<?, ?> entry : it.entrySet()) {
          writePart(entry.getKey(), out, depth);
          writePart(entry.getValue(), out, depth);
        }
      }
      case Object array when array.getClass().isArray() -> {
        Tag.ARRAY.begin(out).writeString(array.getClass().getName());
        for (int i = 0; i < Array.getLength(array); i++) {
          writePart(Array.get(array, i), out, depth);
        }
      }
      default -> writeScalar(value, out);
    }
    requireRoom(out.size());
    return out.toBytes();
  }

  private static void writeText(String text, Output out) {
    // Before it is copied, since the copy alone could fill the heap.
    requireRoom(text.length());
    if (Utf8.canEncode(text)) {
      Tag.STRING.begin(out).writeString(text);
    } else {
      text.chars().forEach(Tag.CHARS.begin(out)::writeVarLong);
    }
  }

  @SuppressWarnings("unchecked") // The codec is that of the value's class.
  private static void writeScalar(Object value, Output out) {
    Scalar scalar =
        Stream.of(Scalar.values())
            .filter(it -> it.javaClass().isInstance(value))
            .findFirst()
            .orElseThrow(() -> new Malformed("no log holds a " + value.getClass().getName()));
    ((Codec<Object>) ScalarCodecs.of(scalar))
        .write(value, Tag.SCALAR.begin(out).writeString(scalar.name()), 0);
  }

  private static void writeRecord(Record value, Output out, int depth)
      throws ReflectiveOperationException {
    Tag.RECORD.begin(out).writeString(value.getClass().getName());
    for (RecordComponent component : value.getClass().getRecordComponents()) {
      Method accessor = component.getAccessor();
      accessor.trySetAccessible();
      writePart(accessor.invoke(value), out.writeString(component.getName()), depth);
    }
  }

  private static void writeParts(Collection<?> parts, Output out, int depth)
      throws ReflectiveOperationException {
    for (Object part : parts) {
      writePart(part, out, depth);
    }
  }

  private static void writePart(@Nullable Object part, Output out, int depth)
      throws ReflectiveOperationException {
    requireRoom(out.writeBytes(encode(part, depth + 1)).size());
  }

  private static void requireRoom(int bytes) {
    if (bytes > Limits.RESULT_BYTES) {
      throw new Malformed("it takes more than " + Limits.RESULT_BYTES + " bytes");
    }
  }

  private static @Nullable Object decode(byte[] bytes, ClassLoader loader)
      throws ReflectiveOperationException {
    Input in = new Input(bytes);
    return switch (in.readEnum(Tag.ALL)) {
      case NULL -> null;
      case BOOLEAN -> in.readBoolean();
      case BYTE -> (byte) in.readInt();
      case SHORT -> (short) in.readInt();
      case CHAR -> (char) in.readInt();
      case INT -> in.readInt();
      case LONG -> in.readLong();
      case FLOAT -> Float.intBitsToFloat(in.readInt());
      case DOUBLE -> Double.longBitsToDouble(in.readLong());
      case STRING -> in.readString();
      case CHARS -> readChars(in);
      case BYTES -> in.readBytes();
      case SCALAR -> ScalarCodecs.of(Scalar.valueOf(in.readString())).read(in, 0);
      case ENUM -> constantOf(Class.forName(in.readString(), false, loader), in.readString());
      case OPTIONAL -> Optional.ofNullable(decode(in.readBytes(), loader));
      case LIST -> readParts(in, loader);
      case SET -> new LinkedHashSet<>(readParts(in, loader));
      case MAP -> readMap(in, loader);
      case ARRAY -> arrayOf(Class.forName(in.readString(), false, loader), readParts(in, loader));
      case RECORD -> readRecord(Class.forName(in.readString(), false, loader), in, loader);
      case THROWN -> throw new Malformed("an exception is no result");
    };
  }

  private static String readChars(Input in) {
    StringBuilder text = new StringBuilder();
    while (in.remaining() > 0) {
      text.append((char) in.readVarInt());
    }
    return text.toString();
  }

  private static Object constantOf(Class<?> type, String name) {
    return Stream.ofNullable(type.getEnumConstants())
        .flatMap(Arrays::stream)
        .filter(it -> ((Enum<?>) it).name().equals(name))
        .findAny()
        .orElseThrow(() -> new Malformed(type.getName() + " has no constant " + name));
  }

  private static List<@Nullable Object> readParts(Input in, ClassLoader loader)
      throws ReflectiveOperationException {
    List<@Nullable Object> parts = new ArrayList<>();
    while (in.remaining() > 0) {
      parts.add(decode(in.readBytes(), loader));
    }
    return parts;
  }

  private static Map<?, ?> readMap(Input in, ClassLoader loader)
      throws ReflectiveOperationException {
    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
    while (in.remaining() > 0) {
      map.put(decode(in.readBytes(), loader), decode(in.readBytes(), loader));
    }
    return map;
  }

  private static Object arrayOf(Class<?> type, List<@Nullable Object> elements) {
    Object array = Array.newInstance(type.componentType(), elements.size());
    for (int i = 0; i < elements.size(); i++) {
      Array.set(array, i, elements.get(i));
    }
    return array;
  }

  /** A later build may have reordered, widened or dropped components. None is made up. */
  private static Object readRecord(Class<?> type, Input in, ClassLoader loader)
      throws ReflectiveOperationException {
    if (!type.isRecord()) {
      throw new Malformed(type.getName() + " is no longer a record");
    }
    Map<String, byte[]> logged = new HashMap<>();
    while (in.remaining() > 0) {
      logged.put(in.readString(), in.readBytes());
    }
    RecordComponent[] components = type.getRecordComponents();
    @Nullable Object[] values = new Object[components.length];
    for (int i = 0; i < components.length; i++) {
      if (!(logged.get(components[i].getName()) instanceof byte[] value)) {
        throw new Malformed(
            "the logged result of blocking work lacks %s.%s"
                .formatted(type.getSimpleName(), components[i].getName()));
      }
      values[i] = decode(value, loader);
    }
    Constructor<?> canonical =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    canonical.trySetAccessible();
    return canonical.newInstance(values);
  }
}
