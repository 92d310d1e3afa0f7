package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Topology;
import dev.tern.server.sight.ClusterOverview.Link;
import dev.tern.server.sight.ClusterOverview.Node;
import dev.tern.server.sight.ClusterOverview.Region;
import dev.tern.server.sight.ClusterOverview.Report;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.ReplicaHealth.Phase;
import dev.tern.store.raft.node.DiskStatus;
import java.util.List;
import java.util.stream.Stream;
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
    var follower =
        new ClusterOverview.Replica(
            "shards-0", ReplicaHealth.Phase.FOLLOWING, 7, "", "a/1", List.of(), List.of());
    var survivor =
        new Node(
            "a-1",
            "",
            Node.State.READY,
            List.of(),
            0,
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
    var replica =
        new ClusterOverview.Replica(
            "directory", phase, 7, detail, name + "/1", List.of(), List.of());
    var node =
        new Node(
            name + "-1",
            "",
            Node.State.READY,
            List.of(),
            0,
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
        new Node(
            "a-1", "", Node.State.READY, List.of(), 0, 0, 0, 0, null, List.of(), disk, List.of());
    var report = new Report(List.of(node), List.of(), List.of(), List.of());

    assertThat(problems(new Region("a", Topology.Standing.ACTIVE, report)))
        .containsExactly(
            "The store of a-1 is failing: shards-0: no space",
            "a-1 keeps what may be the last copy of lost data in /data/shards-1.kept");
  }

  /** The dead node has been forgotten, so nothing but the leader's list tells of it. */
  @Test
  void aGroupThatLacksAReplicaIsNeverWell() {
    Node leader = holding("a/1", Phase.LEADING, "", "shards-0", "directory");
    Node follower = holding("a/2", Phase.FOLLOWING, "led by 1", "shards-0", "directory");
    Node third = holding("a/3", Phase.FOLLOWING, "led by 1", "shards-0", "directory");
    assertThat(problems(regionOf(1, leader, follower, third))).isEmpty();

    assertThat(problems(regionOf(1, leader, follower)))
        .containsExactly(
            "No working replica of shards-0 at a/3, so stop no other store node",
            "No working replica of directory at a/3, so stop no other store node");
  }

  @Test
  void norDoesAReplicaCountThatIsBehindOrHearsNoLeaderOrIsNoMember() {
    Node leader = holding("a/1", Phase.LEADING, "", "shards-0");
    Node follower = holding("a/2", Phase.FOLLOWING, "led by 1", "shards-0");
    for (Node third :
        List.of(
            holding("a/3", Phase.CATCHING_UP, "", "shards-0"),
            holding("a/3", Phase.STOPPED, "", "shards-0"),
            holding("a/3", Phase.FOLLOWING, ReplicaHealth.NO_LEADER, "shards-0"),
            holding("a/4", Phase.FOLLOWING, "led by 1", "shards-0"))) {
      assertThat(problems(regionOf(1, leader, follower, third)))
          .containsExactly("No working replica of shards-0 at a/3, so stop no other store node");
    }
  }

  @Test
  void aGroupOfWhichNoReplicaAnswersIsNoticed() {
    assertThat(problems(regionOf(1, holding("a/4", Phase.FOLLOWING, ""))))
        .containsExactly("The store of a has no leader for shards-0");
  }

  @Test
  void aRegionThatWaitsForADeadNodeIsNoPartition() {
    var asking =
        new ClusterOverview.Replica(
            "shards-0", Phase.ASKING, 0, "", "b/h:1", List.of(), List.of("b/h:3"));
    var waiting =
        new Node(
            "b-1",
            "",
            Node.State.NOT_READY,
            List.of(),
            0,
            0,
            0,
            0,
            null,
            List.of(asking),
            DiskStatus.WELL,
            List.of());
    var report = new Report(List.of(waiting), List.of(), List.of(), List.of());

    assertThat(problems(seen("a", cut("b")), new Region("b", Topology.Standing.ACTIVE, report)))
        .noneMatch(it -> it.startsWith("Partition"))
        .anyMatch(it -> it.contains("shards-0 in b waits") && it.endsWith("tern gone b/h:3"));
  }

  @Test
  void aDetourIsReported() {
    assertThat(problems(seen("a", whole("b").relayedBy("c")), seen("b", whole("a"))))
        .containsExactly("a reaches b through c, since their own link is not sound");
  }

  private static Region regionOf(int storeGroups, Node... nodes) {
    return new Region(
        "a",
        Topology.Standing.ACTIVE,
        new Report(List.of(nodes), List.of(), List.of(), List.of(), List.of(), storeGroups, null));
  }

  private static Node holding(String address, Phase phase, String detail, String... groups) {
    List<String> members = List.of("a/1", "a/2", "a/3");
    List<ClusterOverview.Replica> replicas =
        Stream.of(groups)
            .map(
                it ->
                    new ClusterOverview.Replica(it, phase, 7, detail, address, members, List.of()))
            .toList();
    return new Node(
        address,
        "",
        Node.State.READY,
        List.of(),
        0,
        0,
        0,
        0,
        null,
        replicas,
        DiskStatus.WELL,
        List.of());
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
    return new Link(to, 70, 100, false, null);
  }

  private static Link cut(String to) {
    return new Link(to, 70, 9000, true, null);
  }
}
