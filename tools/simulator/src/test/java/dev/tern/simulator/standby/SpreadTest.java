package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.cluster.MembershipStatus;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each seed draws other distances between five regions. */
class SpreadTest {
  private static final long NEAR_MS = 15;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void noRegionSharesAHolderWhileANearOneHoldsNone(long seed) {
    World world = new World(seed);
    StandbyCluster sites = new StandbyCluster(world, true);
    for (int i = 0; i < 5; i++) {
      sites.cluster.start(new RegionShape("region" + i, 1, 1, 1, 1 << 20));
    }
    sites.awaitServing();
    world.runForMs(30_000);
    sites.awaitProtected();

    for (SimRegion site : sites.sites()) {
      int holder = sites.planOf(site).region();
      if (standbysIn(sites, holder) > 1) {
        var links = site.nodes().getFirst().status().links();
        long presentMs =
            links.stream()
                .filter(it -> it.region() == holder)
                .findAny()
                .orElseThrow()
                .roundTripMs();
        assertThat(links)
            .filteredOn(it -> standbysIn(sites, it.region()) == 0)
            .extracting(MembershipStatus.Link::roundTripMs)
            .allMatch(it -> it > presentMs + NEAR_MS);
      }
    }
  }

  private static long standbysIn(StandbyCluster sites, int holder) {
    return sites.sites().stream().filter(it -> sites.planOf(it).region() == holder).count();
  }
}
