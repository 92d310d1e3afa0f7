package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private static final long MINUTE_MS = 60_000;

  private final SlowLoop loop = new SlowLoop();
  private boolean dateKnown = true;
  private final PauseDetector pauses =
      new PauseDetector(loop, steadyMs -> dateKnown ? 1_800_000_000_000L + steadyMs : 0);

  @Test
  void anIdleLoopHasNotBeenPaused() {
    turn(600, 1000);

    assertThat(pauses.justPaused()).isFalse();
  }

  @Test
  void aPauseCountsUntilTheLoopHasHadItsRoundsHoweverSlowTheyAre() {
    turn(1, 0);
    loop.nowMs += 25 * MINUTE_MS;
    assertThat(pauses.justPaused()).isTrue();

    turn(39, 500);
    assertThat(pauses.justPaused()).isTrue();
    turn(1, 50);
    assertThat(pauses.justPaused()).isFalse();
  }

  @Test
  void itCountsIfATimerRunsBeforeTheSocketsAreRead() {
    turn(1, 0);
    turn(1, 25 * MINUTE_MS);

    assertThat(pauses.justPaused()).isTrue();
  }

  /** A gateway forgets the time when its own clock leaps. */
  @Test
  void soDoesATimeThatIsNoLongerKnown() {
    turn(1, 0);
    dateKnown = false;
    turn(100, 50);

    assertThat(pauses.justPaused()).isTrue();
  }

  private void turn(int times, long everyMs) {
    for (int i = 0; i < times; i++) {
      loop.turnAt(loop.nowMs + everyMs);
    }
  }
}
