package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nobody keeps a standby for a region that has left, so nothing there may wait for one. */
final class LeftRegionGateTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);

  @Test
  void itsNodesStillPassCallsOnAfterTheyHaveWrittenAgain() {
    SimRegion home = start("home");
    SimRegion heir = start("abroad");
    start("far");
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    String purse = heir.mintedKey("purse");
    assertThat(note(home, purse)).isInstanceOf(Answer.Confirmed.class);
    home.nodes().getFirst().requestLeave(heir.name());
    sites.await(() -> home.is(Standing.LEFT), "the leave");
    world.runForMs(5000);

    home.nodes().forEach(SimNode::crash);
    home.nodes().forEach(SimNode::start);
    world.runForMs(20_000);

    assertThat(note(home, purse)).isInstanceOf(Answer.Confirmed.class);
  }

  private Answer note(SimRegion through, String purse) {
    List<Answer> answers = new ArrayList<>();
    StandbyCluster.clientOf(through)
        .caller()
        .call(CoinJarRef.Requests.note(purse, 1), answers::add);
    sites.await(() -> !answers.isEmpty(), "an answer");
    return answers.getFirst();
  }

  private SimRegion start(String name) {
    return sites.cluster.start(new RegionShape(name, 1, 1, 2, 1 << 20));
  }
}
