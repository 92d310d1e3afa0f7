package dev.tern.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import org.junit.jupiter.api.Test;

class ClockMajorityTest {
  private static final long OFFSET_MS = 1_800_000_000_000L;

  private final ClockMajority majority = new ClockMajority(node(0));

  /** The ninth makes room by dropping all the others, which have been silent. */
  @Test
  void heartbeatsThatWaitedThroughAPauseDoNotMoveTheMedian() {
    for (int node = 1; node <= 9; node++) {
      hear(node, 0, 0);
    }

    for (int node = 9; node >= 1; node--) {
      hear(node, 100, 30_000);
    }

    assertThat(majority.offsetMs()).isEqualTo(OFFSET_MS);
  }

  private void hear(int node, long sentMs, long nowMs) {
    long toldMs = OFFSET_MS + sentMs;
    ClockReading told =
        new ClockReading(
            toldMs, toldMs, ClockReading.NO_MAJORITY, toldMs, 0, toldMs, DateLeaps.NONE);
    majority.heard(node(node), told, OFFSET_MS + nowMs, nowMs);
  }

  private static Address node(int number) {
    return new Address("east", "node" + number, 1, 0);
  }
}
