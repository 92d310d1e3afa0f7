package dev.tern.server.json;

import static dev.tern.api.spi.codec.Shape.Struct.VALUE_KEY;
import static dev.tern.api.spi.codec.Shape.Struct.VARIANT_KEY;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.codec.ArrayCodecs;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Migrations;
import dev.tern.api.spi.codec.ScalarCodecs;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Shape.Primitive;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.api.spi.codec.Structs;
import dev.tern.api.spi.codec.UnionCodec;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams encoded values out as JSON, in the forms that {@link FromJson} takes. */
record ToJson(Input in, JsonGenerator json) {

  void copy(Shape shape, int depth) throws IOException {
    if (!(shape instanceof Primitive) && Sizes.skipNull(in)) {
      json.writeNull();
      return;
    }
    switch (shape) {
      case Primitive primitive -> copyPrimitive(primitive);
      case Shape.Scalar _, Shape.EnumOf _ -> json.writeString(text(shape));
      case Shape.Boxed(Primitive primitive) -> {
        Sizes.read(in);
        copyPrimitive(primitive);
      }
      case Shape.ArrayOf(Primitive element) -> copyArray(element);
      case Shape.Struct struct -> {
        json.writeStartObject();
        if (struct.isUnion()) {
          copyVariant(struct, depth);
        } else {
          copyFields(struct.fields().get(), depth);
        }
        json.writeEndObject();
      }
      case Shape.ListOf(Shape element, _) -> copyElements(element, Sizes.read(in), depth);
      case Shape.SetOf(Shape element, _) -> copyElements(element, Sizes.read(in), depth);
      case Shape.MapOf map -> copyMap(map, depth);
      case Shape.OptionalOf(Shape content) ->
          copy(Sizes.read(in) == 0 ? Primitive.VOID : content, depth);
      case Shape.OrNull(Shape content) -> copy(content, depth);
    }
  }

  private void copyPrimitive(Primitive primitive) throws IOException {
    switch (primitive) {
      case VOID -> json.writeNull();
      case BOOLEAN -> json.writeBoolean(in.readBoolean());
      case CHAR -> json.writeString(String.valueOf(Codecs.CHAR.read(in, 0)));
      case BYTE, SHORT, INT, LONG -> json.writeNumber(whole(primitive));
      case FLOAT -> {
        float value = Codecs.FLOAT.read(in, 0);
        if (Float.isFinite(value)) {
          json.writeNumber(value);
        } else {
          writeName(value);
        }
      }
      case DOUBLE -> {
        double value = Codecs.DOUBLE.read(in, 0);
        if (Double.isFinite(value)) {
          json.writeNumber(value);
        } else {
          writeName(value);
        }
      }
    }
  }

  /**
   * JSON has no number for NaN or an infinity, so it is a string. Its first character is escaped,
   * as that of no real string is, so that a client that knows no types can tell the two apart.
   */
  private void writeName(double notFinite) throws IOException {
    String name = Double.toString(notFinite);
    json.writeRawValue("\"\\u%04X%s\"".formatted((int) name.charAt(0), name.substring(1)));
  }

  private long whole(Primitive primitive) {
    return switch (primitive) {
      case BYTE -> Codecs.BYTE.read(in, 0);
      case SHORT -> Codecs.SHORT.read(in, 0);
      case INT -> in.readInt();
      default -> in.readLong();
    };
  }

  /** Reads a value that can be the name in an object. */
  private String text(Shape shape) {
    Object value =
        switch (shape.bare()) {
          case Shape.EnumOf it ->
              Codecs.STRING.read(in, 0) instanceof String stored ? it.constantOf(stored) : null;
          case Shape.Boxed(Primitive primitive) -> {
            Sizes.read(in);
            yield whole(primitive);
          }
          default -> ScalarCodecs.of((Shape.Scalar) shape.bare()).read(in, 0);
        };
    return ScalarText.format(value);
  }

  private void copyArray(Primitive element) throws IOException {
    int count = Sizes.read(in);
    byte[] packed = in.readRaw(ArrayCodecs.lengthBytes(count, element));
    if (element == Primitive.BYTE) {
      json.writeBinary(packed);
    } else {
      ArrayCodecs.swapByteOrder(packed, 0, packed.length, element);
      new ToJson(new Input(packed), json).copyElements(element, count, 0);
    }
  }

  private void copyElements(Shape element, int count, int depth) throws IOException {
    json.writeStartArray();
    for (int i = 0; i < count; i++) {
      copy(element, depth);
    }
    json.writeEndArray();
  }

  private void copyMap(Shape.MapOf map, int depth) throws IOException {
    int size = Sizes.read(in);
    if (MapKeys.of(map.key()) == MapKeys.PAIRED) {
      json.writeStartArray();
      for (int i = 0; i < size; i++) {
        json.writeStartArray();
        copy(map.key(), depth);
        copy(map.value(), depth);
        json.writeEndArray();
      }
      json.writeEndArray();
    } else {
      json.writeStartObject();
      for (int i = 0; i < size; i++) {
        if (Sizes.skipNull(in)) {
          // As a name it would meet the key "null".
          throw new Malformed(JsonCalls.NULL_KEY);
        }
        json.writeFieldName(text(map.key()));
        copy(map.value(), depth);
      }
      json.writeEndObject();
    }
  }

  private void copyVariant(Shape.Struct union, int depth) throws IOException {
    int tag = UnionCodec.readTag(union, Structs.begin(in, depth), in);
    Field variant = UnionCodec.variantOf(union, tag);
    json.writeStringField(VARIANT_KEY, variant.name());
    ToJson content = new ToJson(variant.open(tag, in), json);
    if (variant.shape() instanceof Shape.Struct struct) {
      content.copyFields(struct.fields().get(), depth + 1);
    } else {
      json.writeFieldName(VALUE_KEY);
      content.copy(variant.shape(), depth + 1);
    }
  }

  private void copyFields(List<Field> fields, int depth) throws IOException {
    if (depth > Codec.MAX_DEPTH) {
      throw new Malformed("the result nests more than " + Codec.MAX_DEPTH + " deep");
    }
    for (int left = Sizes.read(in); left > 0; left--) {
      int tag = in.readInt();
      Field field = find(fields, tag);
      if (field == null || (field.isMigrated() && Migrations.isMark(tag))) {
        // The actor's host runs a newer version of the application than this node.
        Field.skip(tag, in);
      } else {
        Input value = field.open(tag, in);
        json.writeFieldName(field.name());
        (value == in ? this : new ToJson(value, json)).copy(field.shape(), depth + 1);
      }
    }
  }

  private static @Nullable Field find(List<Field> fields, int tag) {
    for (Field field : fields) {
      if (Field.idIn(field.tag()) == Field.idIn(tag)) {
        return field;
      }
    }
    return null;
  }
}
