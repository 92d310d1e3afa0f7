package dev.tern.core.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Identity;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyPatternTest {
  @ParameterizedTest
  @CsvSource({
    "{sub}, ana, ana, true",
    "{sub}, ana, anabel, false",
    "{sub}, anabel, ana, false",
    "{sub}, *, ana, false",
    "{sub}, {team}, red, false",
    "{sub}/*, ana, ana/bag, true",
    "{sub}/*, ana, anabel/bag, false",
    "{team}{sub}, ana, redana, true",
    "team-{team}, ana, team-red, true",
    "team-{team}, ana, team-blue, false",
    "{guild}*, ana, anything, false",
    "*, ana, anything, true"
  })
  void aKeyMatchesOnlyAsTheTokenSpellsIt(
      String pattern, String subject, String key, boolean matches) {
    Identity caller = new Identity(subject, Set.of(), Map.of("team", "red"));
    assertThat(KeyPattern.parse(pattern).matches(key, caller)).isEqualTo(matches);
  }

  @ParameterizedTest
  @ValueSource(strings = {"*-end", "{sub", "{}", "a}"})
  void aPatternThatIsNotUnderstoodIsAnError(String pattern) {
    assertThatThrownBy(() -> KeyPattern.parse(pattern)).hasMessageContaining("{sub}");
  }
}
