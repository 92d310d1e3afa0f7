package dev.tern.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Target;
import dev.tern.api.spi.Utf8;
import dev.tern.core.call.WatchCursor;
import dev.tern.server.json.JsonCalls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a client sends over a WebSocket. Each method throws {@link BadRequest} if it is wrong. */
record SocketMessage(long id, JsonNode fields) {
  /** Fields that name a call. Any other is an option, and is judged as in a URL. */
  private static final Set<String> NAMING =
      Set.of(
          "id",
          "op",
          "actor",
          "key",
          "method",
          "args",
          "idempotencyKey",
          KeyDates.FIELD,
          "fresh",
          "after",
          "everyMs",
          "traceparent");

  static SocketMessage parse(String text) {
    JsonNode fields;
    try {
      fields = JsonCalls.parse(text);
    } catch (Malformed e) {
      throw BadRequest.malformed(String.valueOf(e.getMessage()));
    }
    JsonNode id = fields.path("id");
    if (!id.isIntegralNumber() || !id.canConvertToLong()) {
      throw BadRequest.malformed("a message is a JSON object with a whole number as its \"id\"");
    }
    return new SocketMessage(id.longValue(), fields);
  }

  String text(String name) {
    String text = textOrNull(name);
    if (text == null) {
      throw BadRequest.malformed("this message needs the field \"" + name + "\"");
    }
    return text;
  }

  /** Half a surrogate pair has no UTF-8, so with one, two different keys could name one actor. */
  @Nullable String textOrNull(String name) {
    JsonNode value = fields.path(name);
    if (value.isMissingNode() || value.isNull()) {
      return null;
    }
    if (!value.isTextual() || !Utf8.canEncode(value.textValue())) {
      throw BadRequest.malformed("the field \"" + name + "\" must be a string of whole characters");
    }
    return value.textValue();
  }

  OptionalLong number(String name) {
    JsonNode value = fields.path(name);
    if (value.isMissingNode() || value.isNull()) {
      return OptionalLong.empty();
    }
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw BadRequest.malformed("the field \"" + name + "\" must be a whole number");
    }
    return OptionalLong.of(value.longValue());
  }

  boolean flag(String name) {
    JsonNode value = fields.path(name);
    if (!value.isMissingNode() && !value.isNull() && !value.isBoolean()) {
      throw BadRequest.malformed("the field \"" + name + "\" must be true or false");
    }
    return value.booleanValue();
  }

  /** The call as it would be named over HTTP. */
  RequestTarget target() {
    Map<String, String> options = new HashMap<>();
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      if (!NAMING.contains(field.getKey())) {
        options.put(field.getKey(), field.getValue().asText());
      }
    }
    if (options.containsKey("wait")) {
      throw BadRequest.malformed("a socket gets the tentative answer and the verdict; drop wait");
    }
    return new RequestTarget(
        List.of("v1", "actors", text("actor"), text("key"), text("method")), options);
  }

  JsonNode arguments() {
    return fields.path("args");
  }

  long everyMs() {
    long everyMs = number("everyMs").orElse(0);
    if (everyMs < 0 || everyMs > Target.LONGEST_WATCH_EVERY.toMillis()) {
      throw BadRequest.malformed("\"everyMs\" must be from 0 to a day's milliseconds");
    }
    return everyMs;
  }

  WatchCursor after(ActorMethod query) {
    try {
      return textOrNull("after") instanceof String token
          ? WatchMarks.parse(token, query)
          : WatchCursor.START;
    } catch (Malformed e) {
      throw BadRequest.malformed("\"after\" is not a mark; pass one exactly as it was pushed");
    }
  }
}
