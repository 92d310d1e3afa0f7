package dev.tern.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class VersionLeapsTest {
  private static final long FLOOR = 1L << 50;

  @ParameterizedTest
  @CsvSource({
    "3, 2, true",
    "3, 3, true",
    "3, 4, false",
    "1000001, 999999, true",
    "999999, 1000001, false",
    "0, 999999, false",
    "0, 1000000, false"
  })
  void aLeapDoesNotHideThatAnActorHasFewerUpdates(long seen, long updates, boolean wentBack) {
    assertThat(VersionLeaps.wentBack(seen, VersionLeaps.leap(updates, FLOOR))).isEqualTo(wentBack);
  }

  @ParameterizedTest
  @CsvSource({"3, 2, true", "3, 3, false", "3, 1000002, false"})
  void withoutOneOnlyALowerVersionShowsIt(long seen, long now, boolean wentBack) {
    assertThat(VersionLeaps.wentBack(seen, now)).isEqualTo(wentBack);
  }
}
