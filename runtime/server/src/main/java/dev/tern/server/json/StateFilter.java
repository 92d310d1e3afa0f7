package dev.tern.server.json;

import static dev.tern.api.spi.codec.Shape.Struct.VALUE_KEY;
import static dev.tern.api.spi.codec.Shape.Struct.VARIANT_KEY;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.api.Invalid;
import dev.tern.api.spi.Answer.Flaw;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import java.time.DateTimeException;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One condition of {@code tern export --where}, such as {@code items.OIL>=2}. A condition that
 * makes no sense for a state throws {@link Invalid}.
 */
public record StateFilter(List<String> path, String comparison, String value) {
  private static final Pattern FORM = Pattern.compile("(?s)([^!<>=]+)(!=|<=|>=|[<>=])([^=].*|)");

  public static StateFilter parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw invalid("give a field, one of = != < <= > >=, and a value, as in 'gold>1000'");
    }
    return new StateFilter(
        List.of(parts.group(1).strip().split("\\.", -1)), parts.group(2), parts.group(3).strip());
  }

  /** What {@link #parse} takes. */
  public String text() {
    return field() + comparison + " " + value;
  }

  /**
   * What is absent equals only {@code null}, and is neither less nor more than anything.
   *
   * @param shapes those by which the state may have been written
   */
  boolean isMetBy(JsonNode state, List<Shape.Struct> shapes) {
    if (!state.has(path.getFirst())) {
      throw invalid(
          "The state has no field \"%s\". It has %s."
              .formatted(path.getFirst(), state.propertyStream().map(Map.Entry::getKey).toList()));
    }
    JsonNode found = state;
    for (String step : path) {
      found = child(found, step);
    }
    if (found.isMissingNode() || found.isNull()) {
      return comparison.equals(value.equals("null") ? "=" : "!=");
    }
    if (value.equals("null")) {
      return comparison.equals("!=");
    }
    if (found.isContainerNode()) {
      throw invalid(field() + " holds several values. Name one, after a dot.");
    }
    OptionalInt order = orderOf(found.asText(), shapeIn(state, shapes));
    if (comparison.equals("!=")) {
      return !order.equals(OptionalInt.of(0));
    }
    return order.stream().anyMatch(it -> comparison.contains(it == 0 ? "=" : it < 0 ? "<" : ">"));
  }

  private OptionalInt orderOf(String found, Shape shape) {
    if ((shape == Shape.Scalar.PERIOD || shape instanceof Shape.EnumOf)
        && comparison.matches("[<>].*")) {
      throw invalid(
          "%s is a %s, which has no order here. Use = or !=.".formatted(field(), shape.describe()));
    }
    try {
      return ValueOrder.between(shape, found, value);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
      throw invalid(
          "%s is %s, and \"%s\" is not.".formatted(field(), ValueOrder.expected(shape), value));
    }
  }

  private Shape shapeIn(JsonNode state, List<Shape.Struct> shapes) {
    for (Shape.Struct root : shapes) {
      if (shapeAt(0, state, root) instanceof Shape shape) {
        return shape;
      }
    }
    throw invalid("The type of " + field() + " is not known here. Ask a node of the latest build.");
  }

  /** The type of the value at the path's end, given that of the value after so many steps. */
  private @Nullable Shape shapeAt(int steps, JsonNode json, @Nullable Shape shape) {
    if (shape != null && shape.bare() instanceof Shape.OptionalOf(Shape content)) {
      return shapeAt(steps, json, content);
    }
    if (shape == null || steps == path.size()) {
      return shape == null ? null : shape.bare();
    }
    String step = path.get(steps);
    JsonNode next = child(json, step);
    return switch (shape.bare()) {
      case Shape.Struct union when union.isUnion() && step.equals(VARIANT_KEY) ->
          Shape.Scalar.STRING;
      case Shape.Struct union when union.isUnion() -> {
        Shape variant = fieldOf(union, json.path(VARIANT_KEY).asText());
        yield variant instanceof Shape.Struct || !step.equals(VALUE_KEY)
            ? shapeAt(steps, json, variant)
            : shapeAt(steps + 1, next, variant);
      }
      case Shape.Struct struct -> shapeAt(steps + 1, next, fieldOf(struct, step));
      case Shape.MapOf map when json.isArray() -> {
        String side = path.get(steps + 1);
        yield shapeAt(steps + 2, child(next, side), side.equals("0") ? map.key() : map.value());
      }
      default -> shapeAt(steps + 1, next, shape.arguments().getLast());
    };
  }

  private static @Nullable Shape fieldOf(Shape.Struct struct, String name) {
    return struct.readableFields().stream()
        .filter(it -> it.name().equals(name))
        .map(Field::shape)
        .findFirst()
        .orElse(null);
  }

  private static JsonNode child(JsonNode json, String step) {
    return json.isArray() && step.matches("0|[1-9][0-9]{0,8}")
        ? json.path(Integer.parseInt(step))
        : json.path(step);
  }

  private String field() {
    return String.join(".", path);
  }

  private static Invalid invalid(String reason) {
    return new Invalid(Flaw.MALFORMED, reason);
  }
}
