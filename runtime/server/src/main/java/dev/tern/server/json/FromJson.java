package dev.tern.server.json;

import static dev.tern.api.spi.codec.Shape.Struct.VALUE_KEY;
import static dev.tern.api.spi.codec.Shape.Struct.VARIANT_KEY;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Utf8;
import dev.tern.api.spi.codec.ArrayCodecs;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Shape.Primitive;
import dev.tern.api.spi.codec.Sizes;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Base64;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one JSON argument. Nothing is coerced: a value either is what the shape asks or fails.
 */
final class FromJson {
  private static final int QUOTED_CHARS = 40;
  private static final Pattern DECIMAL = Pattern.compile("0|-?[1-9][0-9]{0,18}");

  private final String argument;
  private final Output out;
  private final EncodingLimit limit;

  /** The indexes and names that lead from the argument to the value in hand. */
  private final Deque<Object> path = new ArrayDeque<>();

  FromJson(String argument, Output out, EncodingLimit limit) {
    this.argument = argument;
    this.out = out;
    this.limit = limit;
  }

  /** A few words for a value that may be huge. */
  static String describe(JsonNode value) {
    if (value.isContainerNode()) {
      return value.isArray() ? "an array of " + value.size() : "an object";
    }
    return shorten(value.toString());
  }

  void write(Shape shape, JsonNode value) {
    switch (shape) {
      case Primitive primitive -> writePrimitive(primitive, value);
      case Shape.Scalar scalar -> writeScalar(scalar, value);
      case Shape.Boxed(Primitive primitive) -> {
        Sizes.write(primitive.widthBytes(), out);
        writePrimitive(primitive, value);
      }
      case Shape.ArrayOf(Primitive element) -> writeArray(element, value);
      case Shape.EnumOf(_, List<String> constants, List<String> storedNames, _) -> {
        if (!value.isTextual() || !constants.contains(value.textValue())) {
          throw mismatch("one of " + constants, value);
        }
        Codecs.STRING.write(storedNames.get(constants.indexOf(value.textValue())), out, 0);
      }
      case Shape.Struct union when union.isUnion() -> writeVariant(union, value);
      case Shape.Struct struct -> writeStruct(struct, value, false);
      case Shape.ListOf(Shape element, _) -> writeElements(element, value);
      case Shape.SetOf(Shape element, _) -> writeElements(element, value);
      case Shape.MapOf map -> writeMap(map, value);
      case Shape.OptionalOf(Shape content) -> {
        Sizes.write(value.isNull() ? 0 : 1, out);
        if (!value.isNull()) {
          write(content, value);
        }
      }
      case Shape.OrNull _ when value.isNull() -> Sizes.write(Sizes.NULL, out);
      case Shape.OrNull(Shape content) -> write(content, value);
    }
    limit.check(out);
  }

  private void writeAt(Object step, Shape shape, JsonNode value) {
    path.addLast(step);
    write(shape, value);
    path.removeLast();
  }

  private void writePrimitive(Primitive primitive, JsonNode value) {
    switch (primitive) {
      case VOID -> throw mismatch("absent", value);
      case BOOLEAN -> {
        require(value.isBoolean(), "true or false", value);
        out.writeBoolean(value.booleanValue());
      }
      case CHAR -> {
        require(value.isTextual() && value.textValue().length() == 1, "one character", value);
        Codecs.CHAR.write(value.textValue().charAt(0), out, 0);
      }
      case BYTE -> Codecs.BYTE.write((byte) whole(value, Byte.MAX_VALUE), out, 0);
      case SHORT -> Codecs.SHORT.write((short) whole(value, Short.MAX_VALUE), out, 0);
      case INT -> Codecs.INT.write((int) whole(value, Integer.MAX_VALUE), out, 0);
      case LONG -> Codecs.LONG.write(whole(value, Long.MAX_VALUE), out, 0);
      case FLOAT -> {
        require(value.isNumber() && Float.isFinite(value.floatValue()), "a finite float", value);
        Codecs.FLOAT.write(value.floatValue(), out, 0);
      }
      case DOUBLE -> {
        require(value.isNumber() && Double.isFinite(value.doubleValue()), "a finite double", value);
        Codecs.DOUBLE.write(value.doubleValue(), out, 0);
      }
    }
  }

  private long whole(JsonNode value, long max) {
    long min = -max - 1;
    if (!isLong(value) || value.longValue() < min || value.longValue() > max) {
      throw mismatch("a whole number from " + min + " to " + max, value);
    }
    return value.longValue();
  }

  /** As in JSON Schema, 12.0 and 1e3 are whole numbers. */
  private static boolean isLong(JsonNode value) {
    return value.canConvertToLong() && value.canConvertToExactIntegral();
  }

  private void writeScalar(Shape.Scalar scalar, JsonNode value) {
    String expected = ScalarText.expected(scalar);
    require(
        value.isTextual() || (value.isNumber() && ScalarText.isNumeric(scalar)), expected, value);
    require(Utf8.canEncode(value.asText()), "a string with no unpaired surrogate", value);
    try {
      int start = out.size();
      ScalarText.encode(scalar, value.asText(), out);
      limit.countScalar(value.asText().length(), out.size() - start);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw mismatch(expected, value);
    }
  }

  private void writeArray(Primitive element, JsonNode value) {
    if (element == Primitive.BYTE) {
      ArrayCodecs.BYTES.write(parse(value, Base64.getDecoder()::decode, "base64 text"), out, 0);
      return;
    }
    writeElements(element, value);
    int start = out.size() - value.size() * element.widthBytes();
    ArrayCodecs.swapByteOrder(out.array(), start, out.size(), element);
  }

  private void writeElements(Shape element, JsonNode value) {
    require(value.isArray(), "an array", value);
    Sizes.write(value.size(), out);
    for (int i = 0; i < value.size(); i++) {
      writeAt(i, element, value.get(i));
    }
  }

  private void writeMap(Shape.MapOf map, JsonNode value) {
    MapKeys keys = MapKeys.of(map.key());
    Sizes.write(value.size(), out);
    Set<ByteBuffer> written = new HashSet<>();
    if (keys == MapKeys.PAIRED) {
      require(value.isArray(), "an array of [key, value] pairs", value);
      for (int i = 0; i < value.size(); i++) {
        JsonNode pair = value.get(i);
        path.addLast(i);
        require(pair.isArray() && pair.size() == 2, "a [key, value] pair", pair);
        writeKey(0, map.key(), pair.get(0), written);
        writeAt(1, map.value(), pair.get(1));
        path.removeLast();
      }
      return;
    }
    require(value.isObject(), "an object", value);
    for (Map.Entry<String, JsonNode> entry : value.properties()) {
      writeKey("(a key)", map.key(), keyOf(entry.getKey(), keys), written);
      writeAt(entry.getKey(), map.value(), entry.getValue());
    }
  }

  /** Of two spellings of one key, the map would keep only the last one's value. */
  private void writeKey(Object step, Shape shape, JsonNode key, Set<ByteBuffer> written) {
    int start = out.size();
    writeAt(step, shape, key);
    if (isEqualByBytes(shape)
        && !written.add(ByteBuffer.wrap(Arrays.copyOfRange(out.array(), start, out.size())))) {
      throw problem("has one key twice");
    }
  }

  /** The others may go by identity, and are judged as they are decoded. */
  private static boolean isEqualByBytes(Shape key) {
    return switch (key.bare()) {
      case Shape.Scalar _, Shape.Boxed _, Shape.EnumOf _ -> true;
      case Shape.OptionalOf(Shape value) -> isEqualByBytes(value);
      default -> false;
    };
  }

  private static JsonNode keyOf(String name, MapKeys keys) {
    return keys == MapKeys.DECIMAL && DECIMAL.matcher(name).matches()
        ? JsonNodeFactory.instance.numberNode(new BigInteger(name))
        : JsonNodeFactory.instance.textNode(name);
  }

  private void writeVariant(Shape.Struct union, JsonNode value) {
    require(value.isObject(), "an object", value);
    Field variant = named(union, value.path(VARIANT_KEY).asText());
    if (variant == null) {
      throw problem("needs a \"%s\" that is one of %s".formatted(VARIANT_KEY, namesIn(union)));
    }
    Sizes.write(1, out);
    variant.writeHeader(out);
    if (variant.shape() instanceof Shape.Struct struct) {
      writeStruct(struct, value, true);
    } else if (value.size() == 2 && value.has(VALUE_KEY)) {
      writeAt(VALUE_KEY, variant.shape(), value.get(VALUE_KEY));
    } else {
      throw problem("must have just \"%s\" and \"%s\"".formatted(VARIANT_KEY, VALUE_KEY));
    }
  }

  private static @Nullable Field named(Shape.Struct struct, String name) {
    for (Field field : struct.fields().get()) {
      if (field.name().equals(name)) {
        return field;
      }
    }
    return null;
  }

  private static List<String> namesIn(Shape.Struct struct) {
    return struct.fields().get().stream().map(Field::name).toList();
  }

  private void writeStruct(Shape.Struct struct, JsonNode value, boolean isVariant) {
    require(value.isObject(), "an object", value);
    List<Field> fields = struct.fields().get();
    for (Map.Entry<String, JsonNode> entry : value.properties()) {
      String name = entry.getKey();
      if (named(struct, name) == null && !(isVariant && name.equals(VARIANT_KEY))) {
        throw problem("has no field " + shorten(name) + "; its fields are " + namesIn(struct));
      }
    }
    // What is left out is read as empty or null, or in a class as its initial value.
    int count = value.size() - (isVariant ? 1 : 0);
    boolean leavesOut = count < fields.size();
    Sizes.write(count + (leavesOut ? 1 : 0), out);
    if (leavesOut) {
      Field.LEFT_OUT.writeHeader(out);
      out.writeBoolean(true);
    }
    for (Field field : fields) {
      JsonNode given = value.get(field.name());
      if (given != null) {
        field.writeHeader(out);
        writeAt(field.name(), field.shape(), given);
      } else if (!field.isOptional()) {
        throw problem("lacks its field " + field.shape().describe() + " " + field.name());
      }
    }
  }

  private <T> T parse(JsonNode value, Function<String, T> parser, String expected) {
    require(value.isTextual(), expected, value);
    try {
      return parser.apply(value.textValue());
    } catch (IllegalArgumentException e) {
      throw mismatch(expected, value);
    }
  }

  private void require(boolean holds, String expected, JsonNode value) {
    if (!holds) {
      throw mismatch(expected, value);
    }
  }

  private Malformed mismatch(String expected, JsonNode value) {
    return problem("must be " + expected + ", not " + describe(value));
  }

  private Malformed problem(String what) {
    StringBuilder place = new StringBuilder(argument);
    for (Object step : path) {
      place.append(step instanceof Integer ? "[" + step + "]" : "." + shorten(step.toString()));
    }
    return new Malformed("the argument " + place + " " + what);
  }

  private static String shorten(String text) {
    return text.length() > QUOTED_CHARS ? text.substring(0, QUOTED_CHARS) + "..." : text;
  }
}
