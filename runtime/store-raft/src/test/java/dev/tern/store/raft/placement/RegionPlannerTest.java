package dev.tern.store.raft.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.store.DiskRoom;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.wire.DiskShare;
import dev.tern.store.raft.wire.GroupLedger;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.GuestSpace;
import dev.tern.store.raft.wire.PlacementPlan;
import dev.tern.store.raft.wire.StoreMessage.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The planner, over groups that do at once whatever they are told. */
class RegionPlannerTest {
  private static final long REPLACE_AFTER_MS = 60_000;

  private final List<Node> live = new ArrayList<>();
  private final Set<Node> draining = new HashSet<>();
  private final Set<Node> failing = new HashSet<>();
  private final List<GroupView> groups = new ArrayList<>();
  private final Set<Address> unlisted = new HashSet<>();
  private final Set<Address> slow = new HashSet<>();
  private List<PlacementPlan> lastPlans = List.of();
  private final Map<Node, List<Integer>> hosted = new HashMap<>();
  private final Map<Node, DiskShare> shares = new HashMap<>();
  private RegionPlanner planner;
  private long nowMs;
  private int moves;

  @Test
  void foundsALargeRegionEvenlyAndThenOnlyMovesLeaders() {
    found(198, 66);

    runSeconds(120);

    assertThat(moves).isZero();
    assertEachGroupSpansThreeZones();
    assertThat(share(groups.stream().flatMap(group -> group.members().stream())).getMax())
        .isEqualTo(1);
  }

  @Test
  void leavesLoneReplicasWhereTheyAre() {
    found(1, 4);
    live.add(node(1));

    runSeconds(30);

    assertThat(moves).isZero();
  }

  @Test
  void spreadsLeaders() {
    found(3, 9);

    runSeconds(20);

    assertThat(share(groups.stream().map(GroupView::leader)).getMax()).isEqualTo(3);
  }

  @Test
  void handsANodeThatHasReturnedNoLeadershipUntilItIsWarm() {
    found(3, 9);
    runSeconds(20);
    Node returning = live.removeLast();
    runSeconds(8);
    live.add(returning);

    runSeconds(55);
    assertThat(groups).noneMatch(group -> returning.address().equals(group.leader()));

    runSeconds(20);
    assertThat(share(groups.stream().map(GroupView::leader)).getMax()).isEqualTo(3);
  }

  @Test
  void takesAllLeadershipFromASlowNodeAndGivesItBackOnlyOnceItHasRecovered() {
    found(3, 9);
    runSeconds(20);
    slow.add(node(0).address());

    runSeconds(2);
    for (int second = 0; second < 45; second++) {
      assertThat(groups).noneMatch(group -> node(0).address().equals(group.leader()));
      if (second == 30) {
        slow.clear();
      }
      runSeconds(1);
    }

    runSeconds(15);
    assertThat(share(groups.stream().map(GroupView::leader)).getMax()).isEqualTo(3);
    assertThat(moves).isZero();
  }

  @Test
  void leavesLeadersAloneWhenAllNodesAreSlow() {
    found(3, 3);
    runSeconds(20);
    List<Address> leaders = groups.stream().map(GroupView::leader).toList();
    live.forEach(node -> slow.add(node.address()));

    runSeconds(9);

    assertThat(groups).extracting(GroupView::leader).isEqualTo(leaders);
  }

  @Test
  void replacesASilentNodeOnlyOnceItsTimeIsUpAndKeepsTheZones() {
    found(6, 4);
    runSeconds(10);
    Address gone = live.removeFirst().address();

    runSeconds(55);
    assertThat(moves).isZero();
    runSeconds(20);

    assertThat(groups).noneMatch(group -> group.members().contains(gone));
    assertEachGroupSpansThreeZones();
  }

  @Test
  void replacesANodeWhoseDiskKeepsFailingButNotOneThatRecovers() {
    found(6, 4);
    runSeconds(10);
    for (int spell = 0; spell < 3; spell++) {
      failing.clear();
      runSeconds(1);
      failing.add(live.getFirst());
      runSeconds(55);
    }
    assertThat(moves).isZero();

    runSeconds(20);

    assertThat(groups).noneMatch(group -> group.members().contains(live.getFirst().address()));
    assertEachGroupSpansThreeZones();
  }

  @Test
  void givesNothingToASpareWhoseDiskIsFailing() {
    found(3, 1);
    live.add(node(3));
    failing.add(live.getLast());
    draining.add(live.getFirst());

    runSeconds(30);

    assertThat(moves).isZero();
  }

  @Test
  void neverShrinksAGroupForWantOfANode() {
    found(3, 1);
    live.removeLast();
    draining.add(live.getLast());

    runSeconds(120);

    assertThat(moves).isZero();
  }

  @Test
  void givesAddedNodesTheirShareAndEmptiesADrainedOne() {
    found(3, 6);
    IntStream.range(3, 9).mapToObj(RegionPlannerTest::node).forEach(live::add);
    runSeconds(60);
    assertThat(share(groups.stream().flatMap(group -> group.members().stream())).getMax())
        .isEqualTo(2);

    draining.add(live.getFirst());
    runSeconds(10);

    assertThat(groups).noneMatch(group -> group.members().contains(live.getFirst().address()));
    assertEachGroupSpansThreeZones();
  }

  @Test
  void growsALoneReplicaOnlyWhenThreeNodesExist() {
    found(1, 1);
    live.add(node(1));
    runSeconds(10);
    assertThat(moves).isZero();

    live.add(node(2));
    runSeconds(10);

    assertEachGroupSpansThreeZones();
  }

  @Test
  void spreadsLeadersThoughAnUnlistedNodeRunsAndThenAsksForThatNode() {
    found(3, 9);
    live.add(node(3));
    unlisted.add(live.getLast().address());
    Address first = live.getFirst().address();
    groups.replaceAll(it -> new GroupView(it.group(), it.term(), first, it.members()));

    runSeconds(30);

    assertThat(share(groups.stream().map(GroupView::leader)).getMax()).isEqualTo(3);
    assertThat(lastPlans).anyMatch(this::wantsUnlisted);
  }

  @Test
  void givesListedNodesTheirShareThoughAnUnlistedOneRuns() {
    found(3, 6);
    IntStream.range(3, 6).mapToObj(RegionPlannerTest::node).forEach(live::add);
    unlisted.add(node(3).address());

    runSeconds(60);

    for (Node listed : List.of(node(4), node(5))) {
      assertThat(groups).filteredOn(it -> it.members().contains(listed.address())).hasSize(3);
    }
  }

  @Test
  void aGroupIsLedWhereItIsHostedThoughThatIsUneven() {
    found(3, 3);
    Node host = live.getLast();
    hosted.put(host, List.of(0, 1, 2));

    runSeconds(10);
    List<GroupView> settled = List.copyOf(groups);
    runSeconds(1);

    assertThat(settled).extracting(GroupView::leader).containsOnly(host.address());
    assertThat(lastPlans).allMatch(it -> it.successor() == null);
  }

  @Test
  void aSlowLeaderGoesWhenItsShardsDoAndIsNotGivenTheGroupBack() {
    found(3, 1);
    Node host = live.getLast();
    hosted.put(host, List.of(0));
    runSeconds(10);

    slow.add(host.address());
    runSeconds(5);
    assertThat(groups.getFirst().leader()).isEqualTo(host.address());

    hosted.clear();
    runSeconds(2);
    hosted.put(host, List.of(0));
    runSeconds(5);

    assertThat(groups.getFirst().leader()).isNotEqualTo(host.address());
  }

  @Test
  void aGuestStoreTakesTheNodesThatOthersLeaveEmpty() {
    found(3, 1);
    live.forEach(it -> shares.put(it, new DiskShare(1, DiskRoom.AMPLE)));
    IntStream.range(3, 6).mapToObj(RegionPlannerTest::node).forEach(live::add);

    runSeconds(30);

    assertThat(groups.getFirst().members()).allMatch(it -> it.port() >= 3);
    assertThat(moves).isEqualTo(3);
  }

  @Test
  void itLeavesADiskThatIsShortOnlyForOneThatIsAmple() {
    found(3, 1);
    live.add(node(3));
    shares.put(node(0), new DiskShare(0, DiskRoom.SHORT));
    shares.put(node(3), new DiskShare(2, DiskRoom.TIGHT));
    runSeconds(30);
    assertThat(moves).isZero();

    shares.put(node(3), new DiskShare(2, DiskRoom.AMPLE));
    runSeconds(30);
    shares.put(node(0), new DiskShare(0, DiskRoom.TIGHT));
    runSeconds(30);

    assertThat(groups.getFirst().members()).contains(node(3).address());
    assertThat(moves).isEqualTo(1);
  }

  @Test
  void aDiskThatIsShortIsLeftBeforeReplicasAreEvenedOut() {
    found(6, 4);
    IntStream.range(6, 12).mapToObj(RegionPlannerTest::node).forEach(live::add);
    shares.put(node(5), new DiskShare(0, DiskRoom.SHORT));

    for (int second = 0; second < 30 && moves < 2; second++) {
      runSeconds(1);
    }

    assertThat(moves).isEqualTo(2);
    assertThat(groups).noneMatch(it -> it.members().contains(node(5).address()));
  }

  @Test
  void guestsAreOfferedTheNodesThatRunOnceAllHaveHadTimeToReport() {
    found(6, 2);
    draining.add(node(4));
    runSeconds(1);
    assertThat(planner.guestSpaces()).isEmpty();

    live.remove(node(5));
    runSeconds(3);

    assertThat(planner.guestSpaces())
        .extracting(GuestSpace::hasRoom)
        .containsExactly(true, true, true, true, false);
  }

  private void found(int nodes, int count) {
    IntStream.range(0, nodes).mapToObj(RegionPlannerTest::node).forEach(live::add);
    InitialMembers.members(live, count)
        .forEach(
            members -> groups.add(new GroupView(groups.size(), 1, members.getFirst(), members)));
    planner = new RegionPlanner(groups, it -> !unlisted.contains(it), REPLACE_AFTER_MS, nowMs);
  }

  private void runSeconds(int seconds) {
    for (int i = 0; i < seconds; i++) {
      nowMs += 1000;
      for (Node node : live) {
        List<GroupView> led =
            groups.stream().filter(group -> node.address().equals(group.leader())).toList();
        planner.heard(
            new Report(
                node.address(),
                node.zone(),
                true,
                draining.contains(node),
                failing.contains(node),
                shares.getOrDefault(node, DiskShare.ALONE),
                true,
                slow.contains(node.address()) ? 20_000 : 200,
                led,
                hosted.getOrDefault(node, List.of()),
                0,
                GroupLedger.of(0),
                0),
            nowMs);
      }
      lastPlans = planner.plan(nowMs);
      lastPlans.stream().filter(it -> !wantsUnlisted(it)).forEach(this::obey);
    }
  }

  private boolean wantsUnlisted(PlacementPlan plan) {
    return plan.wanted().stream().anyMatch(unlisted::contains);
  }

  private void obey(PlacementPlan plan) {
    moves += plan.moving() ? 1 : 0;
    GroupView old = groups.get(plan.group());
    Address leader =
        Stream.concat(Stream.of(plan.successor(), old.leader()), plan.wanted().stream())
            .filter(Objects::nonNull)
            .filter(node -> plan.wanted().contains(node) && live.contains(node(node.port())))
            .findFirst()
            .orElseThrow();
    groups.set(plan.group(), new GroupView(plan.group(), old.term() + 1, leader, plan.wanted()));
  }

  private void assertEachGroupSpansThreeZones() {
    assertThat(groups)
        .allSatisfy(
            group ->
                assertThat(group.members().stream().map(member -> node(member.port()).zone()))
                    .containsExactlyInAnyOrder("zone0", "zone1", "zone2"));
  }

  private static LongSummaryStatistics share(Stream<Address> nodes) {
    Map<Address, Long> counts = nodes.collect(groupingBy(node -> node, counting()));
    return counts.values().stream().mapToLong(count -> count).summaryStatistics();
  }

  private static Node node(int number) {
    return new Node("node" + number, "zone" + number % 3, new Address("home", "host", number, 0));
  }
}
