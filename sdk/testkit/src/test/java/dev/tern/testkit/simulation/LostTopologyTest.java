package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directory of the only region has gone back, and lacks its last topologies. */
final class LostTopologyTest {
  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);

  LostTopologyTest() {
    cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20));
  }

  @Test
  void aNewBuildCanStillBeDeployed() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    long keptNanos = world.nanos();
    assertThat(deploys(1)).isTrue();
    assertThat(deploys(2)).isTrue();

    cluster.directory().goBackTo(keptNanos);

    assertThat(deploys(3)).isTrue();
    assertThat(cluster.directory().topology().schemas().builds()).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aRegionThatJoinsJustThenStaysAMember(int lost) {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    long keptNanos = 0;
    for (int digest = 1; digest <= 3; digest++) {
      keptNanos = digest == 4 - lost ? world.nanos() : keptNanos;
      assertThat(deploys(digest)).isTrue();
    }

    cluster.nodes().forEach(it -> it.process().pause(3000)); // So that it asks before the mending.
    cluster.directory().goBackTo(keptNanos);
    cluster.start(new RegionShape("east", 1, 1, 1, 1 << 20));
    assertThat(world.runUntil(() -> regions() == 2, 20_000)).isTrue();
    assertThat(world.runUntil(() -> regions() < 2, 10_000)).as("it is dropped").isFalse();
    assertThat(cluster.directory().topology().schemas().builds()).hasSize(4);

    assertThat(deploys(4)).as("the new build starts").isTrue();
  }

  private int regions() {
    return cluster.directory().topology().regions().size();
  }

  private boolean deploys(long digest) {
    world.runForMs(5000);
    cluster.deploy(Simulation.PROBES, digest);
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    return cluster.awaitReady(30_000);
  }
}
