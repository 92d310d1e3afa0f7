package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.codec.Shape.Primitive;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes values by their shape alone, into boxes, strings, lists and maps. */
public final class PlainValues {
  private static final PlainValues ANY_NULL = new PlainValues(false);
  private static final PlainValues DECLARED_NULLS = new PlainValues(true);

  private final boolean strict;

  private PlainValues(boolean strict) {
    this.strict = strict;
  }

  /** Throws {@link Malformed} if the bytes hold no such value. */
  public static @Nullable Object read(Shape shape, Input in, int depth) {
    return ANY_NULL.value(shape, in, depth);
  }

  /** The same, but as in JSON a null is malformed unless the shape allows it. */
  public static @Nullable Object readStrictly(Shape shape, Input in) {
    return DECLARED_NULLS.value(shape, in, 0);
  }

  private @Nullable Object value(Shape shape, Input in, int depth) {
    if (!(shape instanceof Primitive) && Sizes.skipNull(in)) {
      if (strict && !(shape instanceof Shape.OrNull || shape instanceof Shape.OptionalOf)) {
        throw new Malformed("a value is null whose type is not marked @Nullable");
      }
      return null;
    }
    return switch (shape) {
      case Primitive primitive -> primitive(primitive, in);
      case Shape.EnumOf it -> it.constantOf(Codecs.STRING.read(in, 0));
      case Shape.Scalar scalar -> ScalarCodecs.of(scalar).read(in, 0);
      case Shape.Boxed(Primitive primitive) -> {
        Sizes.read(in);
        yield primitive(primitive, in);
      }
      case Shape.ArrayOf(Primitive element) -> array(element, in);
      case Shape.ListOf(Shape element, _) -> list(element, Sizes.read(in), in, depth);
      case Shape.SetOf(Shape element, _) -> list(element, Sizes.read(in), in, depth);
      case Shape.MapOf map -> map(map, in, depth);
      case Shape.Struct union when union.isUnion() -> variant(union, in, depth);
      case Shape.Struct struct -> struct(struct.fields().get(), in, depth);
      case Shape.OptionalOf(Shape content) ->
          Sizes.read(in) == 0 ? null : value(content, in, depth);
      case Shape.OrNull(Shape content) -> value(content, in, depth);
    };
  }

  private static @Nullable Object primitive(Primitive primitive, Input in) {
    return switch (primitive) {
      case VOID -> null;
      case BOOLEAN -> in.readBoolean();
      case BYTE -> Codecs.BYTE.read(in, 0);
      case SHORT -> Codecs.SHORT.read(in, 0);
      case CHAR -> Codecs.CHAR.read(in, 0);
      case INT -> in.readInt();
      case LONG -> in.readLong();
      case FLOAT -> Codecs.FLOAT.read(in, 0);
      case DOUBLE -> Codecs.DOUBLE.read(in, 0);
    };
  }

  private List<@Nullable Object> array(Primitive element, Input in) {
    int count = Sizes.read(in);
    byte[] packed = in.readRaw(ArrayCodecs.lengthBytes(count, element));
    ArrayCodecs.swapByteOrder(packed, 0, packed.length, element);
    return list(element, count, new Input(packed), 0);
  }

  private List<@Nullable Object> list(Shape element, int count, Input in, int depth) {
    List<@Nullable Object> elements = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      elements.add(value(element, in, depth));
    }
    return elements;
  }

  private Map<?, ?> map(Shape.MapOf shape, Input in, int depth) {
    Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
    for (int left = Sizes.read(in); left > 0; left--) {
      entries.put(value(shape.key(), in, depth), value(shape.value(), in, depth));
    }
    return entries;
  }

  private Map<?, ?> variant(Shape.Struct union, Input in, int depth) {
    int tag = UnionCodec.readTag(union, Structs.begin(in, depth), in);
    Field variant = UnionCodec.variantOf(union, tag);
    Object value = value(variant.shape(), variant.open(tag, in), depth + 1);
    Map<Object, @Nullable Object> values = new LinkedHashMap<>();
    values.put(Shape.Struct.VARIANT_KEY, variant.name());
    if (variant.shape() instanceof Shape.Struct && value instanceof Map<?, ?> fields) {
      values.putAll(fields);
    } else {
      values.put(Shape.Struct.VALUE_KEY, value);
    }
    return values;
  }

  private Map<?, ?> struct(List<Field> fields, Input in, int depth) {
    if (depth > Codec.MAX_DEPTH) {
      throw new Malformed("a value nests more than " + Codec.MAX_DEPTH + " deep");
    }
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (int left = Sizes.read(in); left > 0; left--) {
      int tag = in.readInt();
      Field field =
          fields.stream()
              .filter(it -> Field.idIn(it.tag()) == Field.idIn(tag))
              .findFirst()
              .orElse(null);
      if (field == null) {
        Field.skip(tag, in);
      } else {
        values.put(field.name(), value(field.shape(), field.open(tag, in), depth + 1));
      }
    }
    return values;
  }
}
