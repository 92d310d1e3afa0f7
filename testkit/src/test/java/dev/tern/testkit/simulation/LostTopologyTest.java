package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only region has accepted a loss, which took the directory's last topologies. */
final class LostTopologyTest {
  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);

  LostTopologyTest() {
 cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20));
}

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

  @org.junit.jupiter.params.ParameterizedTest
  @org.junit.jupiter.params.provider.ValueSource(ints={0,1,2,3,4,5})
  void alsoIfARegionJoinsJustThen(int v) {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    long kept = cluster.directory().topology().version();
    assertThat(deploys(1)).isTrue();
    assertThat(deploys(2)).isTrue();

    world.runForMs(v==1?5000:v==2?7300:0);
    if (v==5) kept = cluster.directory().topology().version()-1;
    cluster.directory().loseTopologiesAfter(kept);
    var west = cluster.nodes();
    if (v>2) west.forEach(SimNode::crash);
    cluster.start(new RegionShape("east", 1, 1, 1, 1 << 20));
    world.runForMs(v==4?1000:10000);
    if (v>2) west.forEach(SimNode::start);

    assertThat(cluster.awaitReady(60_000)).as("both regions serve").isTrue();
    assertThat(deploys(3)).as("the new build starts").isTrue();
  }

  private boolean deploys(long digest) {
    world.runForMs(5000);
    cluster.deploy(Simulation.PROBES, digest);
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    return cluster.awaitReady(30_000);
  }
}
