package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnPaceTest {
  private static final long STEP_NANOS = 100_000;

  private final TurnPace pace = new TurnPace(0);
  private long nowNanos;

  @Test
  void aFewClientsNeverWaitHoweverMuchTheySend() {
    assertThat(longestWait(new long[TurnPace.MANY_CONNECTIONS - 1])).isZero();
  }

  @Test
  void manyClientsWaitLessThanTheGapAndAfterASilenceNotAtAll() {
    assertThat(longestWait(new long[10_000])).isEqualTo(TurnPace.GAP_NANOS - STEP_NANOS);

    nowNanos += 2 * TurnPace.PERIOD_NANOS;
    assertThat(longestWait(new long[1])).isZero();
  }

  /** The clients send in turn, ten messages a millisecond, and each turn takes one step. */
  private long longestWait(long[] clients) {
    long longest = 0;
    int next = 0;
    for (int turn = 0; turn < 5000; turn++) {
      long waitNanos = pace.waitNanos(nowNanos);
      longest = Math.max(longest, waitNanos);
      for (long step = 0; step <= waitNanos; step += STEP_NANOS) {
        clients[next] = pace.heard(clients[next]);
        next = (next + 1) % clients.length;
      }
      nowNanos += waitNanos + STEP_NANOS;
    }
    return longest;
  }
}
