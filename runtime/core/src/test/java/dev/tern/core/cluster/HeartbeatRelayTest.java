package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.hosts;
import static dev.tern.core.cluster.World.serveAll;
import static dev.tern.core.cluster.World.without;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** A region with deputies fails over as a small one does, and as seldom. */
final class HeartbeatRelayTest {
  private static final int SEEDS = 6;

  private final World world;
  private final FakeStore store;
  private final List<Node> nodes;
  private final Node leader;
  private final Node deputy;
  private final List<Node> wards;

  HeartbeatRelayTest(RepetitionInfo repetition) {
    world = new World(repetition.getCurrentRepetition());
    store = world.store("a");
    nodes = world.serving("a", 30, 1);
    leader = coordinator(nodes);
    world.loops.values().forEach(loop -> loop.sentTo.clear());
    world.run(1000);
    deputy =
        without(nodes, leader).stream()
            .max(Comparator.comparingInt(node -> node.first().loop.sentTo.size()))
            .orElseThrow();
    wards =
        without(nodes, leader).stream()
            .filter(node -> node.first().loop.sentTo.equals(Set.of(deputy.address)))
            .toList();
    assertThat(wards).hasSizeGreaterThan(2);
  }

  @RepeatedTest(SEEDS)
  void aKilledWardIsNoticedAtOnce() {
    wards.getFirst().kill();
    world.within(50, () -> serveAll(without(nodes, wards.getFirst())));
  }

  @RepeatedTest(SEEDS)
  void aPausedWardLosesItsShardsATenthOfASecondLater() {
    wards.getFirst().pause(5000);
    world.within(1100, () -> serveAll(without(nodes, wards.getFirst())));
  }

  @RepeatedTest(SEEDS)
  void aPausedDeputyTakesNoWardWithIt() {
    int shards = deputy.shards().size();
    deputy.pause(5000);
    world.throughout(4000, () -> hosts(wards).stream().noneMatch(this::inDoubt));
    assertThat(serveAll(without(nodes, deputy))).isTrue();
    assertThat(store.fences()).isEqualTo(Limits.SHARDS + shards);
  }

  @RepeatedTest(SEEDS)
  void aDeputyThatWakesDoesNotBringBackAWardThatHasDied() {
    Node ward = wards.getFirst();
    deputy.pause(3000);
    world.run(500);
    ward.kill();
    world.run(1000);
    world.throughout(
        5000,
        () ->
            leader.first().membership.status().hosts().stream()
                .noneMatch(host -> ward.has(host.address())));
  }

  @RepeatedTest(SEEDS)
  void aKilledCoordinatorIsReplacedOnceAndNobodyElseIsDropped() {
    long elections = store.elections();
    int shards = leader.shards().size();
    leader.kill();
    world.within(300, () -> serveAll(without(nodes, leader)));
    world.run(5000);
    assertThat(store.elections()).isEqualTo(elections + 1);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS + shards);
  }

  @RepeatedTest(SEEDS)
  void aPausedCoordinatorIsReplacedInTime() {
    leader.pause(5000);
    world.within(1200, () -> serveAll(without(nodes, leader)));
  }

  @RepeatedTest(SEEDS)
  void aDeputyAndItsWardsThatAreCutOffDoubtThemselvesBeforeTheyAreReplaced() {
    world.throughout(3000, () -> hosts(nodes).stream().noneMatch(this::inDoubt));
    List<Node> group = Stream.concat(Stream.of(deputy), wards.stream()).toList();
    world.cut =
        (from, to) ->
            group.stream().anyMatch(it -> it.has(from))
                != group.stream().anyMatch(it -> it.has(to));
    store.unreachableFrom = from -> group.stream().anyMatch(it -> it.has(from));

    // Each was last heard at its own time, and is replaced at its own time.
    Map<FakeHost, List<Integer>> owned =
        hosts(group).stream().collect(toMap(it -> it, FakeHost::shards));
    Predicate<FakeHost> inPlace = it -> isMember(it) && it.shards().equals(owned.get(it));
    world.throughout(760, () -> hosts(group).stream().allMatch(inPlace.or(this::inDoubt)));
    // No lease outlasts the cut by more than its length.
    world.throughout(2240, () -> hosts(group).stream().allMatch(this::inDoubt));
    assertThat(hosts(group)).noneMatch(this::isMember);
    assertThat(store.fences()).isGreaterThan(Limits.SHARDS);
  }

  @RepeatedTest(SEEDS)
  void collectorPausesMoveNothing() {
    for (int i = 0; i < 100; i++) {
      nodes.stream()
          .filter(_ -> world.random.nextBoolean())
          .forEach(node -> node.pause(100 + world.random.nextInt(150)));
      world.run(300);
    }
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }

  private boolean isMember(FakeHost host) {
    return leader.first().membership.status().hosts().stream()
        .anyMatch(it -> it.address().equals(host.address()));
  }

  private boolean inDoubt(FakeHost host) {
    return host.membership.mayBeReplaced();
  }
}
