package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteWindowTest {
  private static final int PAGE_BYTES = 64 << 10;

  private final WriteWindow window = new WriteWindow();
  private long nowMs;

  @Test
  void aStoreThatGrowsSlowerWhateverItIsGivenIsStillGivenMuch() {
    for (long commitMs = 1000; commitMs < 4000; commitMs *= 2) {
      int bytes = fill();
      nowMs += commitMs;
      window.confirmed(bytes, nowMs);
    }

    assertThat(fill()).isGreaterThan(3 << 20);
  }

  @Test
  void oneThatIsSlowedByWhatItIsGivenIsGivenLittle() {
    for (int round = 0; round < 20; round++) {
      int bytes = fill();
      assertThat(bytes).isLessThan(3 << 20);
      nowMs += bytes / 5000;
      window.confirmed(bytes, nowMs);
    }
  }

  private int fill() {
    int bytes = 0;
    for (; !window.full(); bytes += PAGE_BYTES) {
      window.written(PAGE_BYTES, nowMs);
    }
    return bytes;
  }
}
