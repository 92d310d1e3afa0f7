package dev.tern.core.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PushWindowTest {
  private final PushWindow window = new PushWindow();
  private final PushWindow.Sent push = window.sent(1, 1 << 20, 0);

  @Test
  void aWaitForTheStandbyIsNoSignOfAThinLink() {
    assertThat(window.isShut(700)).isFalse();
    push.leftGate(700);
    window.probed(1, 950);
    window.sent(2, 1 << 20, 1000);

    assertThat(window.isShut(1001)).isFalse();
  }

  @Test
  void aWaitOnTheLinkIs() {
    push.leftGate(100);

    assertThat(window.isShut(700)).isTrue();
  }

  @Test
  void pushesDoNotPileUpAtAGateThatStaysShut() {
    assertThat(window.isShut(2000)).isTrue();
    assertThat(window.anyAtGate()).isTrue();
  }
}
