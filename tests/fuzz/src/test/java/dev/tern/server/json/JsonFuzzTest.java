package dev.tern.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.tern.api.Invalid;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Malformed;
import dev.tern.fuzz.Decoding;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Bodies into arguments of every shape, and results of every shape into JSON. */
final class JsonFuzzTest {
  private static final JsonFactory JSON = new JsonFactory();

  static Stream<byte[]> bodies() {
    return Stream.of(
            "[-2147483648]",
            "[1e999999999]",
            "[\"AAH/\"]",
            "[[\"a\",null]]",
            "[{\"7\":[\"COINS\",\"CUPS\"],\"-1\":[]}]",
            "[[[[1,2],\"a\"]]]",
            "[{\"rank\":1,\"suit\":\"CUPS\",\"under\":[{\"rank\":2,\"suit\":\"COINS\",\"under\":[]}]}]",
            "[{\"b\":-128,\"c\":\"é\",\"d\":0.1,\"f\":1.5,\"s\":-300,\"z\":true}]",
            "[{\"at\":\"2027-01-31T18:00:00.500Z\",\"lasting\":\"PT1M30S\","
                + "\"id\":\"00000000-0000-0001-0000-000000000002\"}]",
            "[".repeat(4000))
        .map(body -> body.getBytes(UTF_8));
  }

  @MethodSource("bodies")
  @FuzzTest
  void translate(byte[] bytes) {
    for (ActorMethod method : EchoType.INSTANCE.methods()) {
      Decoding.bounded(bytes.length, () -> writeResult(method, bytes));
      Decoding.bounded(bytes.length, () -> arguments(method, bytes))
          .filter(_ -> echoes(method))
          .ifPresent(arguments -> writeResult(method, arguments));
    }
  }

  private static byte[] arguments(ActorMethod method, byte[] json) {
    try {
      return JsonCalls.arguments(method, json);
    } catch (Invalid tooLarge) {
      throw new Malformed(tooLarge.answer().reason());
    }
  }

  /** Whatever such a method is given must also be fit to come back. */
  private static boolean echoes(ActorMethod method) {
    return method.parameters().size() == 1 && !method.name().equals("first");
  }

  private static boolean writeResult(ActorMethod method, byte[] result) {
    try (JsonGenerator json = JSON.createGenerator(OutputStream.nullOutputStream())) {
      JsonCalls.writeResult(method, result, json);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
