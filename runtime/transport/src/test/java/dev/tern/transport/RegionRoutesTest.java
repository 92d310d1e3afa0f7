package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import org.junit.jupiter.api.Test;

final class RegionRoutesTest {
  private static final Address WEST = new Address("west", "w", 1, 0);
  private static final Address NEAR = new Address("north", "n", 1, 0);
  private static final Address FAR = new Address("south", "s", 1, 0);

  private final RegionRoutes routes = new RegionRoutes();

  @Test
  void aLinkThatFlapsIsNeverSound() {
    routes.reachedThrough(NEAR, WEST, 0);
    for (long nowMs = 0; nowMs < 120_000; nowMs += 500) {
      if (nowMs % 10_000 < 8_000) {
        routes.reachedDirectly(WEST, 100, nowMs);
      }
      assertThat(routes.isSound(WEST, nowMs)).isFalse();
    }
  }

  @Test
  void peersTakeTurnsToTryTheThirdRegions() {
    routes.reachedDirectly(WEST, 10, 0);
    routes.reachedDirectly(FAR, 400, 0);
    routes.reachedDirectly(NEAR, 100, 0);

    assertThat(routes.nearestRelayTo(WEST, 0)).isEqualTo(NEAR);
    assertThat(routes.nextRelayTo(WEST, 0)).isEqualTo(FAR);
    assertThat(routes.nextRelayTo(WEST, 1)).isNull();
    assertThat(routes.nextRelayTo(WEST, 1_000)).isEqualTo(NEAR);
  }
}
