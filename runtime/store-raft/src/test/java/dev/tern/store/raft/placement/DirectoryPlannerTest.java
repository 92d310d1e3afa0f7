package dev.tern.store.raft.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Region;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Address;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.StoreMessage.Offer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The planner, over regions of three nodes and a directory that does at once what it is told. */
class DirectoryPlannerTest {
  private final DirectoryPlanner planner = new DirectoryPlanner(0);
  private final List<Region> regions = new ArrayList<>();
  private final Set<String> cutOff = new HashSet<>();
  private final Set<Address> gone = new HashSet<>();
  private final Set<Address> draining = new HashSet<>();
  private List<Address> members = nodes("a").toList();
  private List<Address> slow = List.of();
  private long nowMs;
  private boolean lostMajority;

  @Test
  void hasEnoughMembersToBearAnyTwoMachinesOnceThereIsASecondRegion() {
    assertThat(join("a")).containsExactly("a", "a", "a");
    assertThat(join("b")).containsExactly("a", "a", "a", "b", "b");
    assertThat(join("c")).containsExactly("a", "a", "b", "b", "c", "c");
    assertThat(join("d")).containsExactly("a", "a", "b", "b", "c", "d");
    assertThat(join("e")).containsExactly("a", "b", "c", "d", "e");
    assertThat(join("f")).containsExactly("a", "b", "c", "d", "e", "f");
  }

  @Test
  void givesNoRegionOfThreeHalfOfThemThoughItAloneHasTheNodes() {
    Stream.of("b", "c").flatMap(it -> nodes(it).skip(1)).forEach(gone::add);

    assertThat(join("a")).containsExactly("a", "a", "a");
    assertThat(join("b")).containsExactly("a", "a", "b");
    assertThat(join("c")).containsExactly("a", "b", "c");
  }

  @Test
  void leavesARegionThatIsLeavingAndReturnsToItsNextIncarnation() {
    Stream.of("a", "b", "c", "d").forEach(this::join);

    assertThat(leave(1)).containsExactly("b", "b", "c", "c", "d", "d");
    assertThat(leave(2)).containsExactly("c", "c", "c", "d", "d");
    assertThat(join("a")).containsExactly("a", "a", "c", "c", "d", "d");
  }

  @Test
  void ofThreeRegionsWithStandbysALeaverVotesUntilItHasLeft() {
    Stream.of("a", "b", "c").forEach(this::join);
    regions.replaceAll(it -> it.with(Standby.NEVER.wanted()));

    assertThat(leave(1)).containsExactly("a", "a", "b", "b", "c", "c");

    regions.set(0, regions.getFirst().with(Standing.LEFT, 2));
    assertThat(settle()).containsExactly("b", "b", "b", "c", "c");
  }

  @Test
  void aLostRegionsMemberGoesBeforeALeavers() {
    Stream.of("a", "b", "c").forEach(this::join);
    members = members.stream().sorted(Comparator.comparing(Address::region)).toList();
    regions.set(0, regions.get(0).with(Standing.LEAVING, 3));
    regions.set(1, regions.get(1).with(Standing.FENCING, 0));

    assertThat(planner.plan(members, new Topology(1, regions, SchemaHistory.NONE), nowMs))
        .extracting(Address::region)
        .filteredOn("b"::equals)
        .hasSize(1);
    assertThat(settle()).containsOnly("c");
  }

  @Test
  void replacesAGoneNodeWithinItsRegionButKeepsASilentRegionsMember() {
    Stream.of("a", "b", "c", "d").forEach(this::join);
    members.stream().filter(member -> member.region().equals("b")).limit(1).forEach(gone::add);
    cutOff.add("c");

    assertThat(settle()).containsExactly("a", "a", "b", "b", "c", "d");
    assertThat(members).doesNotContainAnyElementsOf(gone);
  }

  @Test
  void hasASlowLeaderHandOverWithinItsRegionOrElseAbroad() {
    Stream.of("a", "b", "c").forEach(this::join);
    List<Address> pair = members.stream().filter(it -> it.region().equals("b")).toList();
    GroupView view = new GroupView(GroupView.DIRECTORY, 1, pair.getFirst(), members);
    assertThat(planner.successor(view)).isNull();

    slow = List.of(pair.getFirst());
    settle();
    assertThat(planner.successor(view)).isEqualTo(pair.getLast());

    slow = pair;
    cutOff.add("a");
    settle();
    assertThat(planner.successor(view)).extracting(Address::region).isEqualTo("c");
  }

  @Test
  void noDrainOrLeaveBesideFaultsCostsItsLiveMajority() {
    for (int seed = 0; seed < 2000; seed++) {
      assertThat(new DirectoryPlannerTest().losesItsMajority(new Random(seed)))
          .as("seed %d", seed)
          .isFalse();
    }
  }

  @Test
  void aDrainThatHadToWaitGoesOnAfterTheHeal() {
    Stream.of("a", "b").forEach(this::join);
    cutOff.add("b");
    settle();
    draining.add(nodes("a").findFirst().orElseThrow());
    assertThat(settle()).containsExactly("a", "a", "a", "b", "b");

    cutOff.clear();
    settle();
    assertThat(members).doesNotContainAnyElementsOf(draining);
  }

  private boolean losesItsMajority(Random random) {
    Stream.of("a", "b", "c", "d", "e").limit(random.nextInt(2, 6)).forEach(this::join);
    for (int faults = random.nextInt(3); faults > 0; faults--) {
      Address member = members.get(random.nextInt(members.size()));
      var _ = random.nextBoolean() ? cutOff.add(member.region()) : gone.add(member);
    }
    settle();
    if (regions.size() > 2 && random.nextBoolean()) {
      leave(1);
    } else {
      members.stream().filter(_ -> random.nextInt(4) == 0).limit(2).forEach(draining::add);
      settle();
    }
    return lostMajority;
  }

  private boolean hasLiveMajority() {
    long live =
        members.stream().filter(it -> !cutOff.contains(it.region()) && !gone.contains(it)).count();
    return 2 * live > members.size();
  }

  private List<String> join(String name) {
    regions.add(new Region(regions.size() + 1, name, Standing.ACTIVE, 0, List.of()));
    return settle();
  }

  private List<String> leave(int id) {
    regions.set(id - 1, new Region(id, regions.get(id - 1).name(), Standing.LEAVING, 4, List.of()));
    return settle();
  }

  private List<String> settle() {
    for (int second = 0; second < 20; second++) {
      nowMs += 1000;
      for (Region region : regions) {
        if (!cutOff.contains(region.name())) {
          List<Address> usable =
              nodes(region.name())
                  .filter(node -> !gone.contains(node) && !draining.contains(node))
                  .toList();
          List<Address> unwanted =
              nodes(region.name()).filter(node -> !usable.contains(node)).toList();
          List<Address> voting = unwanted.stream().filter(node -> !gone.contains(node)).toList();
          planner.heard(new Offer(region.name(), usable, unwanted, voting, slow, 0), nowMs);
        }
      }
      boolean served = hasLiveMajority();
      members = planner.plan(members, new Topology(1, regions, SchemaHistory.NONE), nowMs);
      lostMajority |= served && !hasLiveMajority();
      assertThat(members).hasSizeGreaterThanOrEqualTo(3).doesNotHaveDuplicates();
    }
    return members.stream().map(Address::region).sorted().toList();
  }

  private static Stream<Address> nodes(String region) {
    return IntStream.range(0, 3).mapToObj(port -> new Address(region, "host", port, 0));
  }
}
