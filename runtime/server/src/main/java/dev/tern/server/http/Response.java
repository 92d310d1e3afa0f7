package dev.tern.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** What goes back for one request. */
record Response(int code, String contentType, byte[] body, Map<String, String> headers) {
  static final String JSON = "application/json";

  private static final Map<String, String> SHED_HEADERS = Map.of("Retry-After", "1");

  private static final JsonFactory GENERATORS = new JsonFactory();

  Response(int code, String contentType, byte[] body) {
    this(code, contentType, body, Map.of());
  }

  Response with(Map<String, String> moreHeaders) {
    Map<String, String> all = new HashMap<>(headers);
    all.putAll(moreHeaders);
    return new Response(code, contentType, body, all);
  }

  /** Writes the fields of a JSON object. */
  interface Fields {
    void write(JsonGenerator json) throws IOException;
  }

  static Response json(int code, Fields fields) {
    ByteArrayOutputStream body = new ByteArrayOutputStream(128);
    try (JsonGenerator json = GENERATORS.createGenerator(body)) {
      json.writeStartObject();
      fields.write(json);
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Response(code, JSON, body.toByteArray());
  }

  static Response text(int code, String contentType, String text) {
    return new Response(code, contentType, text.getBytes(StandardCharsets.UTF_8));
  }

  static Response failure(int code, String status, String reason) {
    return json(
        code,
        json -> {
          json.writeStringField("status", status);
          json.writeStringField("reason", reason);
        });
  }

  static Response overloaded(String reason) {
    return failure(429, "refused", reason);
  }

  /** A refusal for the load of all callers together, which their retries would add to. */
  static Response shed(String reason) {
    return json(
            429,
            json -> {
              json.writeStringField("status", "refused");
              json.writeStringField("reason", reason);
              json.writeBooleanField("overloaded", true);
            })
        .with(SHED_HEADERS);
  }

  /** The same JSON object, which now says that its call is not to be tried again. */
  Response asFinal() {
    String open = new String(body, 0, body.length - "}\n".length(), StandardCharsets.UTF_8);
    byte[] closed = (open + ",\"final\":true}\n").getBytes(StandardCharsets.UTF_8);
    return new Response(code, contentType, closed, headers);
  }

  boolean isShed() {
    return code == 429 && headers.containsKey("Retry-After");
  }

  static Response unavailable(String reason) {
    return failure(503, "refused", reason);
  }
}
