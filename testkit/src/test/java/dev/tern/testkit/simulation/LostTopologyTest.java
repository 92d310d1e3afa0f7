package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import org.junit.jupiter.api.Test;

/** The only region has accepted a loss, which took the directory's last topologies. */
final class LostTopologyTest {
  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
  private final SimRegion west = cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20));

  @Test
  void aNewBuildCanStillBeDeployed() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    long kept = cluster.directory().topology().version();
    assertThat(deploys(1)).isTrue();
    assertThat(deploys(2)).isTrue();

    cluster.directory().loseTopologiesAfter(kept);

    assertThat(deploys(3)).isTrue();
    assertThat(cluster.directory().topology().schemas().builds()).hasSize(4);
  }

  private boolean deploys(long digest) {
    world.runForMs(5000);
    cluster.deploy(Simulation.PROBES, digest);
    west.nodes().forEach(SimNode::crash);
    west.nodes().forEach(SimNode::start);
    return cluster.awaitReady(30_000);
  }
}
