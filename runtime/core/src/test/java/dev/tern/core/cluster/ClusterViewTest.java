package dev.tern.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ClusterViewTest {
  @Test
  void anAssignmentWaitsForTheTopologyInWhichItsRegionIsRestored() {
    Topology awaitingBackup = Topology.afterFormer(1);
    Topology restored =
        awaitingBackup.with(
            new Topology.Region(1, "virginia", Topology.Standing.ACTIVE, 0, List.of(), 7));
    Assignment first =
        new Assignment(
            1,
            1,
            List.of(),
            ShardMap.EMPTY,
            ShardMap.EMPTY,
            ShardNumbers.ZEROS,
            StaleLeaseHolders.NONE);
    ClusterView view = new ClusterView(_ -> {});

    view.learn(new ViewUpdate(awaitingBackup, first));
    assertThat(view.region()).as("the id of a lost region").isZero();

    view.learn(new ViewUpdate(restored, first));
    assertThat(view.assignment()).isEqualTo(first);
  }
}
