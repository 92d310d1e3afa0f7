package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Protocol;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FailoverTrafficTest {
  @Test
  void theShardsOfAFailoverAskForTheirTailsTogether() {
    World world = new World(1);
    SimCluster cluster =
        new SimCluster(world, new Catalog(List.of(MultiProbeType.INSTANCE)), Wiring.DIRECT);
    SimRegion region = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 20));
    assertThat(cluster.awaitReady(10_000)).isTrue();
    List<Protocol> sent = new ArrayList<>();
    cluster.internet().onSend((_, message) -> sent.add(message.protocol()));

    region.nodes().getLast().crash();
    world.runForMs(3000);

    assertThat(sent.stream().filter(Protocol.MIRROR::equals).count()).isBetween(4L, 40L);
  }
}
