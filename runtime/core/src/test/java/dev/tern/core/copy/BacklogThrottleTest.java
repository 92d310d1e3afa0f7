package dev.tern.core.copy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A region that takes an update each millisecond, after a cut of 30 s. */
class BacklogThrottleTest {
  private static final int CUT_MS = 30_000;

  private final BacklogThrottle throttle = new BacklogThrottle();

  @Test
  void aDrainThatIsAheadRefusesNothingThoughItThenStalls() {
    throttle.interrupt();
    throttle.sequencerAtWork(CUT_MS, CUT_MS, 0);
    throttle.resolved(1, CUT_MS - 10_000, CUT_MS - 10_000, 2000);

    for (long nowMs = 2000; nowMs < 10_000; nowMs += 500) {
      long waitedMs = CUT_MS - 12_000 + nowMs;
      throttle.sequencerAtWork(waitedMs, waitedMs, nowMs);
      assertThat(throttle.refuses(waitedMs, waitedMs, nowMs)).isFalse();
    }
  }

  @Test
  void oneThatOnlyKeepsUpIsSlowedInTheEnd() {
    throttle.interrupt();
    long nowMs = 0;

    for (; nowMs < 60_000 && !throttle.refuses(CUT_MS, CUT_MS, nowMs); nowMs++) {
      throttle.accepted();
      throttle.resolved(1, CUT_MS, CUT_MS, nowMs);
    }

    assertThat(nowMs).isBetween(12_000L, 13_000L);
  }

  @Test
  void soIsOneThatFallsBehindThoughItsSequencerStallsEveryFewSeconds() {
    throttle.interrupt();
    boolean refused = false;

    for (long nowMs = 0; nowMs < 30_000; nowMs += nowMs % 4000 == 2000 ? 2000 : 100) {
      long waitedMs = CUT_MS + nowMs * 3 / 4;
      throttle.sequencerAtWork(waitedMs, waitedMs, nowMs);
      refused |= throttle.refuses(waitedMs, waitedMs, nowMs);
    }

    assertThat(refused).isTrue();
  }

  /** Half as many are resolved as come, but the oldest gets younger all the while. */
  @Test
  void aSurgeDoesNotLetTheBacklogGrowBeyondThatOfTheCut() {
    throttle.interrupt();
    long waiting = CUT_MS;
    long most = 0;

    for (long nowMs = 0; nowMs < 14_000; nowMs++) {
      long waitedMs = CUT_MS - nowMs;
      for (int i = 0; i < 4 && !throttle.refuses(waiting, waitedMs, nowMs); i++) {
        throttle.accepted();
        waiting++;
      }
      throttle.resolved(2, waiting, waitedMs, nowMs);
      waiting -= 2;
      most = Math.max(most, waiting);
    }

    assertThat(most).as("the surge of 2.5 s more").isLessThan(CUT_MS + 5100);
    assertThat(waiting).isLessThan(most - 3000);
  }
}
