package dev.tern.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PortsTest {
  @Test
  void noBlockTouchesTheEphemeralRange() {
    assertThat(Ports.candidateBlocks("15050\t61000"))
        .contains(14_900, 61_100)
        .allMatch(first -> first + 99 < 15_050 || first > 61_000);
  }

  @Test
  void lowPortsAreTheLastResort() {
    assertThat(Ports.candidateBlocks("10100 65535")).startsWith(10_000).contains(9900);
  }
}
