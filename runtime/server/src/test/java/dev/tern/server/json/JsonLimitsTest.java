package dev.tern.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Invalid;
import dev.tern.api.spi.Answer.Flaw;
import dev.tern.api.spi.codec.Names;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** JSON that would take far more room than its text. */
final class JsonLimitsTest {
  @ParameterizedTest
  @CsvSource({"hoard, 1e9999, 20", "hoard, 1e308, 20000", "longs, 0, 140000"})
  void encodingStopsAtTheLimit(String method, String element, int count) {
    assertThatThrownBy(() -> encode(method, element, count))
        .isInstanceOfSatisfying(
            Invalid.class, it -> assertThat(it.answer().flaw()).isEqualTo(Flaw.TOO_LARGE));
  }

  @Test
  void largeNumbersWithinItAreTaken() {
    assertThat(encode("hoard", "1e9999", 15)).hasSizeGreaterThan(60_000);
    assertThat(encode("hoard", "1e308", 7000)).hasSizeGreaterThan(900_000);
    assertThat(encode("hoard", "\"1" + "0".repeat(9999) + "\"", 100)).hasSizeGreaterThan(400_000);
  }

  private static byte[] encode(String method, String element, int count) {
    String body = "[[" + String.join(",", Collections.nCopies(count, element)) + "]]";
    return JsonCalls.arguments(EchoType.INSTANCE.method(Names.hash(method)), body.getBytes(UTF_8));
  }
}
