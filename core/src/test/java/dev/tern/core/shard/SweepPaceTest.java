package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SweepPaceTest {
  private static final long MS = 1_000_000;
  private static final int KEYS_A_MS = (int) (MS / SweepPace.NANOS_A_KEY);

  @Test
  void pagesOfAllShardsWaitInOneLineAndIdleTimeIsNotSavedUp() {
    SweepPace pace = new SweepPace();
    assertThat(pace.pauseMs(-5 * MS, 4 * KEYS_A_MS, 0)).isEqualTo(4);
    assertThat(pace.pauseMs(-5 * MS, 4 * KEYS_A_MS, 0)).isEqualTo(8);
    assertThat(pace.pauseMs(0, 4 * KEYS_A_MS, 0)).isEqualTo(7);
    assertThat(pace.pauseMs(60_000 * MS, 4 * KEYS_A_MS, 0)).isEqualTo(4);
    assertThat(pace.pauseMs(120_000 * MS, KEYS_A_MS, KEYS_A_MS)).isEqualTo(13);
  }
}
