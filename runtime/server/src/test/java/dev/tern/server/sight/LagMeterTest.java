package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LagMeterTest {
  private final LagMeter meter = new LagMeter();

  @Test
  void aLastingLagShowsAfterThreeSecondsAndEndsAsSoon() {
    assertThat(tick(74, 30)).isZero();
    assertThat(tick(1, 30)).isEqualTo(30_000);
    assertThat(tick(299, 0)).isEqualTo(30_000);
    assertThat(tick(1, 0)).isZero();
  }

  @Test
  void onePauseOfAnyLengthDoesNot() {
    assertThat(tick(1, 60_000)).isZero();
    for (int second = 0; second < 6; second++) {
      assertThat(tick(100, 0)).isZero();
    }
  }

  private int tick(int times, long stallMs) {
    for (int i = 0; i < times; i++) {
      meter.tick((10 + stallMs) * 1_000_000, stallMs);
    }
    return meter.lagMicros();
  }
}
