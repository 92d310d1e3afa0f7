package dev.tern.server.json;

import static dev.tern.api.spi.codec.Shape.Struct.VALUE_KEY;
import static dev.tern.api.spi.codec.Shape.Struct.VARIANT_KEY;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Shape.Primitive;
import java.util.ArrayList;
import java.util.List;

/** The JSON Schema of what {@link FromJson} takes and {@link ToJson} gives. */
final class JsonSchemas {
  private final StructNames structs = new StructNames();

  static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }

  /** Refers to a schema among a description's components. */
  static ObjectNode named(String name) {
    return object().put("$ref", "#/components/schemas/" + name);
  }

  /** An array of exactly these values. */
  static ObjectNode tuple(List<ObjectNode> items) {
    ObjectNode tuple = type("array").put("minItems", items.size()).put("maxItems", items.size());
    if (!items.isEmpty()) {
      tuple.putArray("prefixItems").addAll(items);
    }
    return tuple;
  }

  ObjectNode of(Shape shape) {
    return switch (shape) {
      case Primitive primitive -> of(primitive);
      case Shape.Scalar.STRING -> type("string");
      case Shape.Scalar.INSTANT -> type("string").put("format", "date-time");
      case Shape.Scalar.DURATION -> type("string").put("format", "duration");
      case Shape.Scalar.UUID -> type("string").put("format", "uuid");
      case Shape.Scalar.OFFSET_DATE_TIME -> type("string").put("format", "date-time");
      case Shape.Scalar.OFFSET_TIME -> type("string").put("format", "time");
      case Shape.Scalar.LOCAL_DATE -> type("string").put("format", "date");
      case Shape.Scalar.BIG_DECIMAL -> type("string").put("format", "decimal");
      case Shape.Scalar other -> type("string").put("description", ScalarText.expected(other));
      case Shape.Boxed(Primitive primitive) -> of(primitive);
      case Shape.ArrayOf(Primitive element) ->
          element == Primitive.BYTE
              ? type("string").put("contentEncoding", "base64")
              : array(of(element));
      case Shape.EnumOf(_, List<String> constants, _, _) -> {
        ObjectNode choice = type("string");
        constants.forEach(choice.putArray("enum")::add);
        yield choice;
      }
      case Shape.Struct struct -> named(structs.of(struct));
      case Shape.ListOf(Shape element, _) -> array(of(element));
      case Shape.SetOf(Shape element, _) -> array(of(element));
      case Shape.MapOf(Shape key, Shape value, _) when MapKeys.of(key) == MapKeys.PAIRED ->
          array(tuple(List.of(of(key), of(value))));
      case Shape.MapOf(_, Shape value, _) -> type("object").set("additionalProperties", of(value));
      case Shape.OptionalOf(Shape value) -> orNull(of(value));
      case Shape.OrNull(Shape value) -> orNull(of(value));
    };
  }

  /** Adds the structs that have been mentioned to a description's schemas. */
  void defineStructs(ObjectNode schemas) {
    structs.defineAll(
        (name, struct) ->
            schemas.set(name, struct.isUnion() ? oneOf(struct) : objectOf(struct.fields().get())));
  }

  private ObjectNode objectOf(List<Field> fields) {
    ObjectNode schema = type("object");
    ObjectNode properties = schema.putObject("properties");
    ArrayNode required = schema.putArray("required");
    for (Field field : fields) {
      properties.set(field.name(), of(field.shape()));
      required.add(field.name());
    }
    return schema;
  }

  private ObjectNode oneOf(Shape.Struct union) {
    ObjectNode schema = object();
    ArrayNode choices = schema.putArray("oneOf");
    for (Field variant : union.fields().get()) {
      List<String> name = List.of(variant.name());
      List<Field> fields = new ArrayList<>();
      fields.add(
          Field.of(
              union.name(), VARIANT_KEY, new Shape.EnumOf(union.name(), name, name, List.of())));
      fields.addAll(
          variant.shape() instanceof Shape.Struct struct
              ? struct.fields().get()
              : List.of(Field.of(union.name(), VALUE_KEY, variant.shape())));
      choices.add(objectOf(fields).put("title", variant.name()));
    }
    return schema;
  }

  static ObjectNode orNull(ObjectNode schema) {
    ObjectNode either = object();
    either.putArray("anyOf").add(schema).add(type("null"));
    return either;
  }

  private static ObjectNode of(Primitive primitive) {
    return switch (primitive) {
      case VOID -> type("null");
      case BOOLEAN -> type("boolean");
      case CHAR -> type("string").put("minLength", 1).put("maxLength", 1);
      case BYTE, SHORT, INT, LONG ->
          type("integer").put("format", "int" + 8 * primitive.widthBytes());
      case FLOAT -> type("number").put("format", "float");
      case DOUBLE -> type("number").put("format", "double");
    };
  }

  private static ObjectNode array(ObjectNode items) {
    return type("array").set("items", items);
  }

  private static ObjectNode type(String name) {
    return object().put("type", name);
  }
}
