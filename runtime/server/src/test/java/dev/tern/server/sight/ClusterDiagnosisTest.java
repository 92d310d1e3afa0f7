package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Topology;
import dev.tern.server.sight.ClusterOverview.Link;
import dev.tern.server.sight.ClusterOverview.Node;
import dev.tern.server.sight.ClusterOverview.Region;
import dev.tern.server.sight.ClusterOverview.Report;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.node.DiskStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterDiagnosisTest {
  @Test
  void wholeLinksAreNoProblem() {
    assertThat(problems(seen("a", whole("b")), seen("b", whole("a")))).isEmpty();
  }

  @Test
  void aRegionThatNobodyHearsIsOneProblem() {
    assertThat(
            problems(seen("a", whole("b"), cut("c")), seen("b", whole("a"), cut("c")), unseen("c")))
        .containsExactly("Partition: c is cut off, or down (silent for 9 s)");
  }

  @Test
  void theCutOffSideBlamesItself() {
    assertThat(problems(seen("a", cut("b"), cut("c")), unseen("b"), unseen("c")))
        .containsExactly("Partition: this region, a, is cut off from all others (silent for 9 s)");
  }

  @Test
  void oneCutLinkIsSeenFromItsEndAndFromAThirdRegion() {
    assertThat(
            problems(
                seen("a", cut("b"), whole("c")), unseen("b"), seen("c", whole("a"), whole("b"))))
        .containsExactly("Partition: a and b cannot reach each other (silent for 9 s)");
    assertThat(
            problems(
                seen("a", whole("b"), whole("c")),
                seen("b", whole("a"), cut("c")),
                seen("c", whole("a"), whole("b"))))
        .containsExactly("Partition: b and c cannot reach each other (silent for 9 s)");
  }

  @Test
  void aRegionThatDoesNotReportIsNeverTakenForWell() {
    assertThat(problems(seen("a", whole("b")), unseen("b")))
        .containsExactly("b did not report in time");
  }

  @Test
  void aStoreWithNoLeaderComesBeforeTheNodesThatCausedIt() {
    var follower = new ClusterOverview.Replica("shards-0", ReplicaHealth.Phase.FOLLOWING, 7, "");
    var survivor =
        new Node(
            "a-1",
            "",
            Node.State.READY,
            List.of(),
            0,
            0,
            0,
            null,
            List.of(follower),
            DiskStatus.WELL,
            List.of());
    var report =
        new Report(
            List.of(survivor, Node.silent("a-2"), Node.silent("a-3")),
            List.of(),
            List.of(),
            List.of());

    assertThat(problems(new Region("a", Topology.Standing.ACTIVE, report)))
        .containsExactly("The store of a has no leader for shards-0", "No answer from a-2, a-3");
  }

  @Test
  void aDirectoryThatWaitsForACutOffRegionIsReportedThoughEveryNodeIsReady() {
    Region restarted = withDirectory("a", ReplicaHealth.Phase.ASKING, "waiting for [c] to answer");
    Region steady = withDirectory("b", ReplicaHealth.Phase.FOLLOWING, ReplicaHealth.NO_LEADER);

    assertThat(problems(restarted, steady, unseen("c")))
        .contains(
            "The directory has no leader, so new plain keys are refused",
            "The replica of directory on a-1 does not vote, so restart no other: waiting for [c] to answer");
  }

  private static Region withDirectory(String name, ReplicaHealth.Phase phase, String detail) {
    var replica = new ClusterOverview.Replica("directory", phase, 7, detail);
    var node =
        new Node(
            name + "-1",
            "",
            Node.State.READY,
            List.of(),
            0,
            0,
            0,
            null,
            List.of(replica),
            DiskStatus.WELL,
            List.of());
    return new Region(
        name, Topology.Standing.ACTIVE, new Report(List.of(node), List.of(), List.of(), List.of()));
  }

  @Test
  void aFailingDiskAndKeptDataAreNamedThoughTheNodeIsReady() {
    var disk = new DiskStatus(true, List.of("shards-0: no space"), List.of("/data/shards-1.kept"));
    var node =
        new Node("a-1", "", Node.State.READY, List.of(), 0, 0, 0, null, List.of(), disk, List.of());
    var report = new Report(List.of(node), List.of(), List.of(), List.of());

    assertThat(problems(new Region("a", Topology.Standing.ACTIVE, report)))
        .containsExactly(
            "The store of a-1 is failing: shards-0: no space",
            "a-1 keeps what may be the last copy of lost data in /data/shards-1.kept");
  }

  private static List<String> problems(Region... regions) {
    return ClusterDiagnosis.of("a", List.of(regions)).stream()
        .map(ClusterOverview.Problem::text)
        .toList();
  }

  private static Region seen(String name, Link... links) {
    return new Region(
        name,
        Topology.Standing.ACTIVE,
        new Report(List.of(), List.of(links), List.of(), List.of()));
  }

  private static Region unseen(String name) {
    return new Region(name, Topology.Standing.ACTIVE, null);
  }

  private static Link whole(String to) {
    return new Link(to, 70, 100, false);
  }

  private static Link cut(String to) {
    return new Link(to, 70, 9000, true);
  }
}
