package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CommitWindowTest {
  @Test
  void aBurstOfLargeWritesReachesTheStoreAFewMegabytesAtATime() {
    List<NarrowStore> stores = new ArrayList<>();
    Wiring wiring =
        new Wiring() {
          @Override
          public Store store(Store store, Loop loop) {
            stores.add(new NarrowStore(store, loop, 50_000_000));
            return stores.getLast();
          }
        };
    World world = new World(1);
    SimCluster cluster = new SimCluster(world, new Catalog(List.of(SiloType.INSTANCE)), wiring);
    SimRegion region = cluster.start(new RegionShape("home", 1, 1, 1, 100 << 20));
    SimClient client = region.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();

    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      client.caller().call(SiloRef.Requests.fill(region.mintedKey(i), 200_000), answers::add);
    }
    world.runForMs(2000);

    assertThat(answers).hasSize(100).hasOnlyElementsOfType(Answer.Confirmed.class);
    assertThat(stores.getFirst().mostUnderWayBytes()).isBetween(4L << 20, 6L << 20);
  }
}
