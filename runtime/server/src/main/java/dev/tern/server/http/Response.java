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

  static Response unavailable(String reason) {
    return failure(503, "refused", reason);
  }
}
