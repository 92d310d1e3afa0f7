package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.economy.NoticeBoardType;
import dev.tern.testkit.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A build with no marked method bears with slow holders for 30 s, whichever node restarts. */
class LongLagTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRestartDoesNotProlongThat(int restarted) {
    sites.cluster.deployUnchecked(new Catalog(List.of(NoticeBoardType.INSTANCE)));
    SimRegion home = start("home");
    start("abroad");
    start("third");
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    long term = sites.planOf(home).term();
    for (int step = 0; step <= 80; step++) {
      long lagMs = 50L * step;
      home.store().logs().forEach(it -> it.delayShippingMs(lagMs));
      writeForMs(home, 100);
    }

    writeForMs(home, 10_000);
    SimNode node = home.nodes().get(restarted);
    node.crash();
    writeForMs(home, 3000);
    node.start();
    writeForMs(home, 12_000);
    assertThat(sites.planOf(home).term()).isEqualTo(term);
    writeForMs(home, 10_000);

    assertThat(sites.planOf(home).term()).isGreaterThan(term);
  }

  private void writeForMs(SimRegion home, long ms) {
    for (long spentMs = 0; spentMs < ms; spentMs += 50) {
      String board = home.mintedKey(world.millis() % 997);
      home.clients().getFirst().caller().call(NoticeBoardRef.Requests.note(board, 0), _ -> {});
      world.runForMs(50);
    }
  }

  private SimRegion start(String name) {
    SimRegion region = sites.cluster.start(new RegionShape(name, 3, 1, 2, 1 << 24));
    region.connect(CallerSettings.defaults());
    return region;
  }
}
