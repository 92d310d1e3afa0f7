package dev.tern.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tern.fuzz.LoggedErrors;

/**
 * Hostile calls into the real hosts of two simulated regions. Each question must get one answer in
 * time, no shard may crash, and honest clients must still be served, before and after a restart.
 */
final class HostFuzzTest {
  private static final int MOST_MESSAGES = 100;
  private static final int[] PAUSES_MS = {0, 0, 0, 1, 5, 50, 400};

  @FuzzTest
  void attack(FuzzedDataProvider data) {
    LoggedErrors.requireNone();
    Siege siege = new Siege();
    Hostile hostile = new Hostile(data);
    for (int ticket = 0; ticket < MOST_MESSAGES && data.remainingBytes() > 0; ticket++) {
      siege.send(data.pickValue(siege.hosts), ticket, hostile.next(ticket));
      siege.world.runForMs(data.pickValue(PAUSES_MS));
    }
    assertThat(siege.world.runUntil(siege.unanswered::isEmpty, 2000)).as("answered").isTrue();
    siege.requireService();
    siege.restart();
    siege.requireService();
  }
}
