package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.hosts;
import static dev.tern.core.cluster.World.serveAll;
import static dev.tern.core.cluster.World.without;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Each script runs under several seeds, which shift the phases of the hosts' heartbeats. */
final class FailoverTest {
  private static final int SEEDS = 8;

  private final World world;
  private final FakeStore store;
  private final List<Node> nodes;
  private final Node leader;
  private final Node follower;

  FailoverTest(RepetitionInfo repetition) {
    world = new World(repetition.getCurrentRepetition());
    store = world.store("a");
    nodes = world.serving("a", 3, 2);
    leader = coordinator(nodes);
    follower = without(nodes, leader).getFirst();
  }

  @RepeatedTest(SEEDS)
  void aRegionStartsBalancedWithOneFenceAShard() {
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
    assertThat(hosts(nodes))
        .allSatisfy(
            host -> {
              assertThat(host.shards()).hasSizeBetween(170, 171);
              assertThat(host.runs()).isOne();
              assertThat(host.membership.ready()).isTrue();
            });
  }

  @RepeatedTest(SEEDS)
  void aKilledNodeIsNoticedByItsBrokenConnections() {
    follower.kill();
    world.within(50, () -> serveAll(without(nodes, follower)));
    assertThat(hosts(without(nodes, follower)))
        .allMatch(host -> host.shards().size() < 260 && host.runs() <= 2);
  }

  @RepeatedTest(SEEDS)
  void aKilledCoordinatorIsReplacedAsSoonAsTheStoreIsBack() {
    long elections = store.elections();
    leader.kill();
    store.goDown(500);
    world.within(800, () -> serveAll(without(nodes, leader)));
    world.run(5000);
    assertThat(store.elections()).isEqualTo(elections + 1);
  }

  @RepeatedTest(SEEDS)
  void aPausedCoordinatorIsReplacedAndOnWakingBlamesNobody() {
    long elections = store.elections();
    List<Integer> kept = follower.shards();
    leader.pause(5000);
    store.goDown(600);
    world.within(1200, () -> serveAll(without(nodes, leader)));
    world.throughout(15_000, () -> follower.shards().containsAll(kept));
    assertThat(follower.shards()).isEqualTo(kept);
    assertThat(store.elections()).isEqualTo(elections + 1);
  }

  @RepeatedTest(SEEDS)
  void connectionsThatAreResetMoveNothing() {
    long elections = store.elections();
    for (int i = 0; i < 50; i++) {
      follower.hosts.forEach(
          host ->
              leader.hosts.forEach(
                  other -> {
                    host.loop.refusedBy(other.address());
                    other.loop.refusedBy(host.address());
                  }));
      world.run(250 + world.random.nextInt(200));
    }
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
    assertThat(store.elections()).isEqualTo(elections);
  }

  @RepeatedTest(SEEDS)
  void aPausedNodeLosesItsShards() {
    follower.pause(5000);
    world.within(1000, () -> serveAll(without(nodes, follower)));
  }

  @RepeatedTest(SEEDS)
  void aSilentNodeIsReplacedWithoutWaitingForATickWhateverThePhase() {
    for (int i = 0; i < 12; i++) {
      Node silent = i % 2 == 0 ? coordinator(nodes) : without(nodes, coordinator(nodes)).getFirst();
      silent.pause(5000);
      world.within(890, () -> serveAll(without(nodes, silent)));
      world.run(15_000 + world.random.nextInt(200));
    }
  }

  @RepeatedTest(SEEDS)
  void aPauseOf600MsMovesNothingWhateverThePhase() {
    long elections = store.elections();
    for (int i = 0; i < 300; i++) {
      nodes.get(i % 3).pause(600);
      world.run(1500 + world.random.nextInt(200));
    }
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
    assertThat(store.elections()).isEqualTo(elections);
  }

  @RepeatedTest(SEEDS)
  void anIsolatedCoordinatorDoubtsItselfFirstWhateverThePhase() {
    for (int i = 0; i < 12; i++) {
      assertDoubtComesFirst(coordinator(nodes));
      world.heal();
      store.unreachableFrom = _ -> false;
      world.run(15_000 + world.random.nextInt(200));
    }
  }

  @RepeatedTest(SEEDS)
  void aMachineThatKeepsStallingIsDroppedOnlyOnce() {
    follower.pause(1300);
    world.run(15_000);
    long fences = store.fences();
    assertThat(fences).isGreaterThan(Limits.SHARDS);

    for (int i = 0; i < 5; i++) {
      follower.pause(1300);
      world.run(10_000);
    }
    assertThat(store.fences()).isEqualTo(fences);

    follower.kill();
    world.within(50, () -> serveAll(without(nodes, follower)));
  }

  @RepeatedTest(SEEDS)
  void aLongPauseEarnsNoPatienceAndAShortOneNotForEver() {
    for (long pauseMs : new long[] {5000, 1300}) {
      follower.pause(pauseMs);
      world.within(1000, () -> serveAll(without(nodes, follower)));
      world.run(pauseMs == 5000 ? 15_000 : FailureDetector.INDULGED_FOR_MS + 1000);
    }
    follower.pause(5000);
    world.within(1000, () -> serveAll(without(nodes, follower)));
  }

  @RepeatedTest(SEEDS)
  void collectorPausesMoveNothing() {
    long elections = store.elections();
    for (int i = 0; i < 200; i++) {
      nodes.stream()
          .filter(_ -> world.random.nextBoolean())
          .forEach(node -> node.pause(100 + world.random.nextInt(150)));
      world.run(300);
    }
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
    assertThat(store.elections()).isEqualTo(elections);
  }

  @RepeatedTest(SEEDS)
  void aPauseOfTheWholeMachineMovesNothing() {
    nodes.forEach(node -> node.pause(4000));
    world.throughout(
        10_000, () -> hosts(nodes).stream().noneMatch(host -> host.membership.isolated()));
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }

  @RepeatedTest(SEEDS)
  void aBusyLoopOfALiveProcessKeepsItsShards() {
    hosts(nodes)
        .forEach(
            host -> {
              host.loop.pause(1500);
              world.run(4000);
            });
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }

  @RepeatedTest(SEEDS)
  void withTheStoreDownHostsKeepTheirShardsAndAreNotIsolated() {
    store.goDown(30_000);
    hosts(nodes).forEach(host -> host.stalled = true);
    world.throughout(
        30_000, () -> hosts(nodes).stream().noneMatch(host -> host.membership.isolated()));
    world.run(500);
    follower.hosts.forEach(host -> host.stalled = false);
    world.run(300);
    hosts(nodes).forEach(host -> host.stalled = false);
    world.run(5000);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }

  @RepeatedTest(SEEDS)
  void aNodeThatReturnsBeforeTheStoreDoesKeepsItsShards() {
    store.goDown(3000);
    follower.pause(2000);
    world.run(10_000);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }

  @RepeatedTest(SEEDS)
  void aSlowStoreBenchesNobodyAndElectsOnce() {
    long elections = store.elections();
    store.syncMs = () -> 300 + world.random.nextInt(2700);
    follower.hosts.forEach(host -> host.stalled = true);
    world.run(30_000);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);

    leader.kill();
    world.within(10_000, () -> serveAll(without(nodes, leader)));
    assertThat(store.elections()).isEqualTo(elections + 1);
  }

  @RepeatedTest(SEEDS)
  void aHostThatAloneIsStalledLosesItsShardsForAWhile() {
    follower.hosts.forEach(host -> host.stalled = true);
    world.within(2000, () -> serveAll(without(nodes, follower)));
    follower.hosts.forEach(host -> host.stalled = false);
    world.within(20_000, () -> follower.shards().size() >= 340);
  }

  @RepeatedTest(SEEDS)
  void aCoordinatorWithoutItsStoreGivesWay() {
    store.unreachableFrom = leader::has;
    leader.hosts.forEach(host -> host.stalled = true);
    world.within(7000, () -> serveAll(without(nodes, leader)));
  }

  @RepeatedTest(SEEDS)
  void anIsolatedCoordinatorDoubtsItselfBeforeItIsReplaced() {
    assertDoubtComesFirst(leader);
  }

  @RepeatedTest(SEEDS)
  void anIsolatedHostDoubtsItselfBeforeItIsReplaced() {
    assertDoubtComesFirst(follower);
  }

  private void assertDoubtComesFirst(Node node) {
    world.throughout(
        3000, () -> hosts(nodes).stream().noneMatch(host -> host.membership.mayBeReplaced()));
    long fences = store.fences();
    world.isolate(node);
    store.unreachableFrom = node::has;
    world.throughout(
        3000,
        () ->
            store.fences() == fences
                || node.hosts.stream().allMatch(host -> host.membership.mayBeReplaced()));
    assertThat(serveAll(without(nodes, node))).isTrue();
    assertThat(hosts(without(nodes, node))).noneMatch(host -> host.membership.mayBeReplaced());
  }

  @RepeatedTest(SEEDS)
  void aCoordinatorThatWasReplacedLearnsItFromItsFollowers() {
    Node survivor = replaceLeaderAndLoseItsSuccessorAndTheStore();
    long replacedIn = survivor.first().membership.status().assignment();
    world.heal();

    BooleanSupplier knowsIt = () -> leader.first().membership.status().assignment() >= replacedIn;
    world.throughout(
        3000, () -> knowsIt.getAsBoolean() || leader.first().membership.mayBeReplaced());
    assertThat(knowsIt.getAsBoolean()).isTrue();
  }

  @RepeatedTest(SEEDS)
  void aCoordinatorThatWasReplacedIsNotReassuredByFollowersWhoKnowIt() {
    Node survivor = replaceLeaderAndLoseItsSuccessorAndTheStore();
    Predicate<FakeHost> follows =
        host -> leader.first().address().equals(host.membership.status().coordinator());
    // Nothing reaches a host once it follows, so it cannot be asked what it knows.
    world.cut =
        (from, to) ->
            leader.has(from)
                && survivor.hosts.stream()
                    .anyMatch(it -> it.address().equals(to) && follows.test(it));
    world.within(1000, () -> survivor.hosts.stream().anyMatch(follows));

    long replacedIn = survivor.first().membership.status().assignment();
    Membership old = leader.first().membership;
    world.throughout(300, () -> old.mayBeReplaced() || old.status().assignment() >= replacedIn);
  }

  private Node replaceLeaderAndLoseItsSuccessorAndTheStore() {
    List<Node> others = without(nodes, leader);
    store.unreachableFrom = leader::has;
    world.isolate(leader);
    world.within(1500, () -> serveAll(others));
    Node successor = coordinator(others);
    store.goDown(60_000);
    successor.kill();
    return without(others, successor).getFirst();
  }

  @RepeatedTest(SEEDS)
  void aPausedHostWakesInDoubt() {
    follower.pause(2000);
    world.run(1999);
    assertThat(follower.hosts).allMatch(host -> host.membership.mayBeReplaced());
    world.within(
        1000, () -> follower.hosts.stream().noneMatch(host -> host.membership.mayBeReplaced()));
  }

  @RepeatedTest(SEEDS)
  void aPausedCoordinatorIsNotReassuredByHeartbeatsThatWaitedForIt() {
    leader.pause(2000);
    world.run(1999);
    world.throughout(
        150, () -> leader.hosts.stream().allMatch(host -> host.membership.mayBeReplaced()));
    world.within(
        1000, () -> leader.hosts.stream().noneMatch(host -> host.membership.mayBeReplaced()));
  }

  @RepeatedTest(SEEDS)
  void anIsolatedNodeKnowsItAndDisturbsNobodyWhenItReturns() {
    world.isolate(leader);
    store.unreachableFrom = leader::has;
    world.within(1200, () -> serveAll(without(nodes, leader)));
    world.within(
        1200,
        () ->
            leader.hosts.stream()
                .allMatch(host -> host.membership.isolated() && !host.membership.ready()));
    world.run(20_000);
    List<Integer> own = leader.first().shards();
    assertThat(own).isEmpty();

    long fences = store.fences();
    world.heal();
    store.unreachableFrom = _ -> false;
    world.within(10_000, () -> leader.shards().size() >= 340 && serveAll(nodes));
    world.run(3000);
    assertThat(store.fences()).isEqualTo(fences + leader.shards().size());
    assertThat(hosts(nodes)).allMatch(host -> host.membership.ready());
  }

  @RepeatedTest(SEEDS)
  void aNodeCutOffFromItsPeersButNotTheStoreNeverTakesTheirShards() {
    long elections = store.elections();
    world.isolate(follower);
    world.within(1000, () -> serveAll(without(nodes, follower)));
    long fences = store.fences();
    world.run(120_000);
    assertThat(store.fences()).isEqualTo(fences);
    assertThat(store.elections() - elections).isLessThan(25);
  }

  @RepeatedTest(SEEDS)
  void aNodeThatCannotReachOnlyTheCoordinatorDoesNotDeposeIt() {
    long elections = store.elections();
    world.cut =
        (from, to) ->
            (leader.has(from) && follower.has(to)) || (follower.has(from) && leader.has(to));
    world.run(30_000);
    assertThat(follower.shards()).isEmpty();
    assertThat(serveAll(nodes)).isTrue();
    assertThat(store.elections()).isEqualTo(elections);
  }

  @RepeatedTest(SEEDS)
  void aNodeThatCanSpeakButNotHearLosesItsShards() {
    world.cut = (from, to) -> follower.has(to) && !follower.has(from);
    store.unreachableFrom = follower::has;
    world.within(3000, () -> serveAll(without(nodes, follower)));
    world.throughout(
        20_000, () -> follower.shards().isEmpty() && serveAll(without(nodes, follower)));
  }

  @RepeatedTest(SEEDS)
  void aLoneSurvivorTakesOverInTheEnd() {
    without(nodes, follower).forEach(Node::kill);
    world.within(8000, () -> serveAll(List.of(follower)));
    assertThat(follower.first().membership.isolated()).isFalse();
  }

  @RepeatedTest(SEEDS)
  void aProcessThatRestartsAtOnceFencesAfresh() {
    List<Integer> before = leader.shards();
    leader.kill();
    leader.start();
    world.within(10_000, () -> leader.shards().equals(before) && serveAll(nodes));
    assertThat(before).allMatch(shard -> store.epochs[shard] > 1);
  }

  @RepeatedTest(SEEDS)
  void aRollingRestartCutsNoReleaseShortAndLeavesTheRunsWhole() {
    List<FakeHost> all = new ArrayList<>(hosts(nodes));
    for (Node node : nodes) {
      node.terminate();
      world.within(200, () -> serveAll(without(nodes, node)));
      world.within(300, node::dead);
      world.run(1000);
      node.start();
      all.addAll(node.hosts);
      world.within(10_000, () -> node.shards().size() >= 341);
      world.run(1000);
    }
    assertThat(all).allMatch(host -> host.cutShort == 0);
    assertThat(hosts(nodes)).allMatch(host -> host.runs() == 1);
  }

  @RepeatedTest(SEEDS)
  void theNextOwnerWaitsForTheLastButNotForEver() {
    follower.hosts.forEach(host -> host.releaseMs = 60_000);
    follower.terminate();
    world.throughout(AssignmentApplier.EXPECT_MS, () -> store.fences() == Limits.SHARDS);
    world.within(200, () -> serveAll(without(nodes, follower)));
    world.within(5000, follower::dead);
  }

  @RepeatedTest(SEEDS)
  void aWholeRegionStopsTogetherAndComesBackAsItWas() {
    List<Integer> before = follower.shards();
    long number = follower.first().membership.status().assignment();
    nodes.forEach(Node::terminate);
    world.within(1000, () -> nodes.stream().allMatch(Node::dead));

    world.directory.unreachableFrom = _ -> true;
    for (Node node : nodes) {
      node.start();
      world.run(700);
    }
    world.within(2000, () -> serveAll(nodes));
    assertThat(follower.shards()).isEqualTo(before);
    assertThat(follower.first().membership.status().assignment()).isGreaterThan(number);
  }
}
