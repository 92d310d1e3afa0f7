package dev.tern.server.sight;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.api.spi.Malformed;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reports as bytes. It is loaded on first use, which keeps Jackson out of a node's start. */
public final class StatusJson {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private StatusJson() {}

  public static byte[] write(Object report) {
    try {
      return MAPPER.writeValueAsBytes(report);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws {@link Malformed} if the bytes are no such report. */
  public static <T> T read(byte[] json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new Malformed("this is no " + type.getSimpleName() + ": " + e.getMessage());
    }
  }
}
