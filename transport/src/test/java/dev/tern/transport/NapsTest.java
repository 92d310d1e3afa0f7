package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NapsTest {
  private static final long MS = 1_000_000;
  private static final long NO_TIMER = 1000 * MS;

  private final Naps naps = new Naps(MS, 0);

  @Test
  void aLoopNapsOutItsPeriodOnlyWhileItsSocketsAreBusy() {
    naps.count(400);
    assertThat(naps.after(50 * MS, 50 * MS + MS / 4, NO_TIMER)).isEqualTo(3 * MS / 4);

    naps.count(100);
    assertThat(naps.after(100 * MS, 100 * MS + MS / 4, NO_TIMER)).isZero();
  }

  @Test
  void noNapDelaysATimerOrFollowsATurnThatTookTheWholePeriod() {
    naps.count(400);
    assertThat(naps.after(50 * MS, 50 * MS, MS / 2)).isEqualTo(MS / 2);
    assertThat(naps.after(51 * MS, 51 * MS, 0)).isZero();
    assertThat(naps.after(52 * MS, 54 * MS, NO_TIMER)).isZero();
  }
}
