package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class FollowerProgressTest {
  private static final Address SELF = new Address("here", "127.0.0.1", 1, 1000);
  private static final Address QUICK = new Address("here", "127.0.0.1", 2, 1000);
  private static final Address SLOW = new Address("here", "127.0.0.1", 3, 1000);
  private static final List<Address> ALL = List.of(SELF, QUICK, SLOW);

  private final FollowerProgress laggards = new FollowerProgress(SELF);

  @Test
  void theLogIsNeededUntilEveryFollowerHasPassedIt() {
    laggards.heard(QUICK, 900);
    laggards.heard(SLOW, 499);
    assertThat(laggards.need(500, ALL)).isTrue();
    laggards.heard(SLOW, 500);
    assertThat(laggards.need(500, ALL)).isFalse();
  }

  @Test
  void oneThatWasSentASnapshotIsWaitedForUntilItFallsTwiceAsFarBehind() {
    laggards.fetching(SLOW, 1000, 1500);
    laggards.heard(SLOW, 1200);
    assertThat(laggards.recovering(2200)).containsExactly(SLOW);
    assertThat(laggards.recovering(2201)).isEmpty();
  }

  @Test
  void aSilentMemberNeedsItUntilItIsRemoved() {
    laggards.heard(QUICK, 900);
    assertThat(laggards.need(500, ALL)).isTrue();
    assertThat(laggards.need(500, List.of(SELF, QUICK))).isFalse();
  }
}
