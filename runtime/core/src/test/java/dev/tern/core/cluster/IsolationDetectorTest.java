package dev.tern.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.BusyLoop;
import org.junit.jupiter.api.Test;

final class IsolationDetectorTest {
  private final BusyLoop loop = new BusyLoop();
  private final PauseAwareClock clock = new PauseAwareClock(loop);
  private final IsolationDetector touch = new IsolationDetector(loop, clock);

  @Test
  void peersVouchForAHostThatWasAway() {
    passMs(2000);
    hearFromPeers(5);

    assertThat(touch.doubtedAtMs()).isEqualTo(Long.MIN_VALUE);
  }

  private void hearFromPeers(int heartbeats) {
    for (int i = 0; i < heartbeats; i++) {
      passMs(MembershipTimeouts.HEARTBEAT_MS);
      touch.leasedAt(clock.uptimeMs());
    }
  }

  private void passMs(long ms) {
    clock.wind(ms);
    loop.nanos += ms * 1_000_000;
  }
}
