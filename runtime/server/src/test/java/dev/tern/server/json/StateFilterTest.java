package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateFilterTest {
  private static final String LINES =
      """
      {"key":"a","state":{"gold":9007199254740993,"guild":"ænts","items":{"OIL":2},"rich":true}}
      {"key":"b","state":{"gold":9007199254740992,"guild":null,"items":{},"rich":false}}
      {"key":"?","error":"this build cannot read the state"}
      """;

  @ParameterizedTest
  @CsvSource({
    "gold>9007199254740992, a?",
    "gold <= 9007199254740992, b?",
    "guild=ænts, a?",
    "guild!=ænts, b?",
    "guild=null, b?",
    "items.OIL<10, a?",
    "items.OIL!=null, a?",
    "gold>=0 & rich=false, b?"
  })
  void itKeepsWhatMeetsEachConditionAndWhatItCannotJudge(String conditions, String keys) {
    assertThat(keysOf(conditions)).isEqualTo(keys);
  }

  @ParameterizedTest
  @CsvSource({
    "glod>1, no field",
    "gold>much, is a number",
    "items=1, several values",
    "gold, give a field",
    "gold==1, give a field"
  })
  void aConditionThatCouldNeverBeMetIsAnError(String condition, String message) {
    assertThatThrownBy(() -> keysOf(condition)).hasMessageContaining(message);
  }

  private static String keysOf(String conditions) {
    var filters = Stream.of(conditions.split("&", -1)).map(StateFilter::parse).toList();
    return new String(StateFilter.keep(filters, LINES.getBytes(UTF_8)), UTF_8)
        .lines()
        .map(it -> it.substring(8, 9))
        .collect(joining());
  }
}
