package dev.tern.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SoftHeapLimitTest {
  private static final long MIB = 1 << 20;

  private final SoftHeapLimit limit = new SoftHeapLimit(6000 * MIB);

  @Test
  void garbageLeftByALongCollectionDoesNotLeadIntoUntouchedMemory() {
    for (long leftMib : new long[] {2200, 2274, 2646, 3372, 3372, 2528, 2108}) {
      assertThat(limit.after(leftMib * MIB)).isLessThan(6000 * MIB);
    }
  }

  @Test
  void makesRoomForWhatStaysLive() {
    limit.after(2000 * MIB);
    for (int reading = 0; reading < 3; reading++) {
      limit.after(5000 * MIB);
    }

    assertThat(limit.after(5000 * MIB)).isEqualTo(10_000 * MIB);
  }
}
