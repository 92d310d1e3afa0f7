package dev.tern.core.task;

import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Utf8;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.ScalarCodecs;
import dev.tern.api.spi.codec.Shape.Scalar;
import dev.tern.core.Limits;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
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
    RECORD,
    /** The work returned a result that the log could not hold. */
    UNLOGGED;

    static final Tag[] ALL = values();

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
      case Set<?> it ->
          writeParts(it, Tag.SET.begin(out).writeByte(KeyOrder.of(it).ordinal()), depth);
      case Map<?, ?> it -> {
        Tag.MAP.begin(out).writeByte(KeyOrder.of(it.keySet()).ordinal());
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
    out.writeBoolean(RenamedRecords.mayBeRenamed(value.getClass()));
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
}
