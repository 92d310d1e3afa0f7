package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.IncompleteResult;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TypedMethod;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A result that one build makes, and a client of another reads. */
class ResultAcrossBuildsTest {
  private static final String HOST = build("record Purse(long coins, int level) {}", "7, 2");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long gold, int level              | 0, 0
          long coins, Optional<String> gold | 0, null
          long coins, @Nullable String gold | 0, null
          """)
  void aFieldThatItLacksIsNotMadeUp(String components, String values) {
    String client = build("record Purse(" + components + ") {}", values);

    assertThatThrownBy(() -> read(HOST, client))
        .isInstanceOf(IncompleteResult.class)
        .hasMessageContainingAll("Hero.purses", "Purse.gold");
  }

  @Test
  void norIsItGivenTheInitialValueOfAClass() {
    assertThatThrownBy(() -> read(HOST, build("static class Purse { long gold = 100; }", "")))
        .isInstanceOf(IncompleteResult.class);
  }

  @Test
  void aFieldThatIsNewerOrRenamedWithAMarkDoesNoHarm() {
    assertThat(read(HOST, build("record Purse(@RenamedFrom(\"coins\") long gold) {}", "0")))
        .hasToString("{a=[Purse[gold=7]]}");
  }

  @Test
  void aFieldThatTheClientMigratesIsComputed() {
    String purse =
        "record Purse(long cents) { @MigratedFrom(\"coins\") static long cents(long coins) { return 100 * coins; } }";

    assertThat(read(HOST, build(purse, "0"))).hasToString("{a=[Purse[cents=700]]}");
  }

  private static String build(String purse, String values) {
    return "%s @Query Map<String, List<Purse>> purses() { return Map.of(\"a\", List.of(new Purse(%s))); }"
        .formatted(purse, values);
  }

  private static Object read(String host, String client) {
    var method = (TypedMethod<?>) Compilation.ofHero(client).load().method("purses");
    return method.decode(resultOf(Compilation.ofHero(host).load()));
  }

  private static <A> byte[] resultOf(Compilation.Loaded<A> host) {
    Output result = new Output();
    int method = host.method("purses").id();
    host.type().invoke(host.type().create(), method, new Input(new byte[0]), null, result);
    return result.toBytes();
  }
}
