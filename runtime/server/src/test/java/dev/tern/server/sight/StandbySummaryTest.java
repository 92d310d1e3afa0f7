package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Standby.Phase;
import dev.tern.core.directory.Topology;
import dev.tern.core.store.ShippingProgress.State;
import dev.tern.server.sight.ClusterOverview.Node;
import dev.tern.server.sight.ClusterOverview.Problem;
import dev.tern.server.sight.ClusterOverview.Region;
import dev.tern.server.sight.ClusterOverview.Report;
import dev.tern.store.raft.node.DiskStatus;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What {@code tern status} says of a standby. */
class StandbySummaryTest {
  private static final ShippingLag PROMPT = new ShippingLag(State.TO_STANDBY, 90, 90);

  @Test
  void aStandbyThatKeepsUpIsALineAndNoProblem() {
    Region region = region(Phase.READY, 1, PROMPT);

    assertThat(StandbySummary.describe(List.of(region)))
        .containsExactly("east has its standby in west (spare: south), 90 ms behind");
    assertThat(problemOf(region)).isEmpty();
  }

  @Test
  void aStandbyThatIsLateOrUnfilledIsAProblem() {
    assertThat(problemOf(region(Phase.READY, 1, new ShippingLag(State.TO_SPARE, 90, 7000))))
        .contains("The standby of east in west is 7 s behind; its spare holds the rest");
    assertThat(problemOf(region(Phase.FILLING, 1, PROMPT)))
        .contains("east cannot be promoted until its standby in west has caught up");
  }

  @Test
  void aLateStandbyThatHasNoHolderNamesNone() {
    Region late = region(Phase.FILLING, 1, new ShippingLag(State.TO_STANDBY, 7000, 7000));

    assertThat(new StandbySummary(Phase.FILLING, null, null, null, null).problemOf(late))
        .map(Problem::text)
        .contains("The standby of east is 7 s behind");
  }

  @Test
  void aRegionOnPostgresSaysThatItHasNone() {
    assertThat(StandbySummary.describe(List.of(region(Phase.FILLING, 0, PROMPT))))
        .containsExactly("east is on PostgreSQL, and so has no standby");
  }

  private static Optional<String> problemOf(Region region) {
    return region.standby().problemOf(region).map(Problem::text);
  }

  private static Region region(Phase phase, int storeGroups, ShippingLag lag) {
    Node node =
        new Node(
            "east-1",
            "",
            Node.State.READY,
            List.of(),
            0,
            0,
            0,
            0,
            null,
            List.of(),
            DiskStatus.WELL,
            List.of());
    return new Region(
        "east",
        Topology.Standing.ACTIVE,
        new Report(List.of(node), List.of(), List.of(), List.of(), List.of(), storeGroups, lag),
        new StandbySummary(phase, "west", "south", null, null));
  }
}
