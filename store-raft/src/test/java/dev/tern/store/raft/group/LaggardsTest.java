package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import org.junit.jupiter.api.Test;

class LaggardsTest {
  private static final Address SLOW = new Address("here", "slow", 1, 1000);
  private static final Address QUICK = new Address("here", "quick", 1, 1000);

  private final Laggards laggards = new Laggards(400);

  @Test
  void theLogIsNeededUntilTheSlowestFollowerHasIt() {
    laggards.heard(QUICK, 900, 0);
    laggards.heard(SLOW, 99, 0);
    assertThat(laggards.need(100, 50)).isTrue();

    laggards.heard(SLOW, 100, 50);
    assertThat(laggards.need(100, 100)).isFalse();
  }

  @Test
  void aSilentFollowerHoldsNothingBack() {
    laggards.heard(SLOW, 1, 0);
    assertThat(laggards.need(100, 401)).isFalse();
  }
}
