package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.hosts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BalanceTest {
  private final World world = new World(1);
  private final FakeStore store = world.store("a");

  @Test
  void noisyButEvenLoadMovesNothing() {
    List<Node> nodes = world.serving("a", 3, 2);
    hosts(nodes).forEach(host -> host.workPerS = shard -> 50 + shard * 7919L % 400);
    world.run(60_000);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }

  @Test
  void skewedLoadIsLevelledAndThenLeftAlone() {
    List<Node> nodes = world.start("a", 3, 2);
    hosts(nodes).forEach(host -> host.workPerS = shard -> shard < 170 ? 300 : 100);
    world.run(20_000);
    double mean = (170 * 300 + 854 * 100) / 6.0;
    assertThat(hosts(nodes))
        .allSatisfy(
            host -> {
              assertThat(
                      (double) host.shards().stream().mapToLong(host.workPerS::applyAsLong).sum())
                  .isBetween(0.78 * mean, 1.22 * mean);
              assertThat(host.runs()).isLessThanOrEqualTo(3);
              assertThat(host.cutShort).isZero();
            });
    long fences = store.fences();
    assertThat(fences - Limits.SHARDS).isLessThan(130);
    world.run(60_000);
    assertThat(store.fences()).isEqualTo(fences);
  }

  @Test
  void aHotShardStaysPutAndGetsALoopToItselfUntilItCools() {
    List<Node> nodes = world.start("a", 3, 2);
    hosts(nodes).forEach(host -> host.workPerS = shard -> shard == 400 ? 75_000 : 50);
    world.within(
        15_000, () -> hosts(nodes).stream().anyMatch(host -> host.shards().equals(List.of(400))));
    world.run(10_000);
    long fences = store.fences();
    world.run(30_000);
    assertThat(store.fences()).isEqualTo(fences);
    assertThat(store.epochs[400]).isOne();

    hosts(nodes).forEach(host -> host.workPerS = _ -> 50);
    world.within(40_000, () -> hosts(nodes).stream().allMatch(host -> host.shards().size() > 135));
  }

  @Test
  void aNewCoordinatorSharesOutItsPredecessorsShardsByLoadAndNotByNumber() {
    List<Node> nodes = world.serving("a", 3, 1);
    Node lost = World.coordinator(nodes);
    List<Node> heirs = World.without(nodes, lost);
    int hot = heirs.getLast().shards().getFirst();
    hosts(nodes).forEach(host -> host.workPerS = shard -> shard == hot ? 12_000 : 25);
    world.run(60_000);
    assertThat(heirs.getLast().shards()).hasSizeLessThan(100);

    lost.pause(60_000);
    world.within(1000, () -> World.serveAll(heirs));

    long half = (12_000 + 25 * (Limits.SHARDS - 1)) / 2;
    assertThat(hosts(heirs))
        .allSatisfy(
            host ->
                assertThat(host.shards().stream().mapToLong(host.workPerS::applyAsLong).sum())
                    .isBetween(half * 9 / 10, half * 11 / 10));
  }

  @Test
  void aNodeThatHasJustReturnedDoesNotInheritEverythingBecauseItIsLight() {
    List<Node> nodes = world.serving("a", 3, 1);
    Node back = World.without(nodes, World.coordinator(nodes)).getFirst();
    Node lost = World.without(nodes, World.coordinator(nodes)).getLast();
    back.kill();
    world.run(5000);
    back.start();
    world.within(10_000, () -> !back.shards().isEmpty());
    List<Integer> orphans = lost.shards();

    lost.kill();
    world.within(500, () -> World.serveAll(World.without(nodes, lost)));

    assertThat(back.shards().stream().filter(orphans::contains).count())
        .isLessThan(orphans.size() * 2L / 3);
  }

  @Test
  void norDoAFewEmptyNodesAmongManyFullOnes() {
    List<Node> nodes = world.serving("a", 9, 2);
    List<Node> others = World.without(nodes, World.coordinator(nodes));
    List<Node> empty = others.subList(0, 3);
    Node lost = others.getLast();
    empty.forEach(Node::kill);
    world.run(20_000);
    empty.forEach(Node::start);
    world.within(10_000, () -> empty.stream().noneMatch(it -> it.shards().isEmpty()));
    List<Integer> orphans = lost.shards();

    lost.kill();
    world.within(500, () -> World.serveAll(World.without(nodes, lost)));

    assertThat(empty)
        .allSatisfy(
            it ->
                assertThat(it.shards().stream().filter(orphans::contains).count())
                    .isLessThan(orphans.size() / 5));
  }

  @Test
  void theShardsThatAreLostWithAHotOneAreStillSharedOut() {
    List<Node> nodes = world.serving("a", 6, 3);
    Node lost = World.without(nodes, World.coordinator(nodes)).getLast();
    List<Node> heirs = World.without(nodes, lost);
    int hot = lost.hosts.getFirst().shards().getFirst();
    hosts(nodes).forEach(host -> host.workPerS = shard -> shard == hot ? 150_000 : 120);
    world.run(30_000);

    lost.kill();
    world.within(500, () -> World.serveAll(heirs));

    assertThat(hosts(heirs)).allMatch(host -> host.shards().size() < 100);
  }

  @Test
  void aHotShardThatFailedOverDoesNotMoveBack() {
    List<Node> nodes = world.start("a", 3, 2);
    hosts(nodes).forEach(host -> host.workPerS = shard -> shard == 400 ? 75_000 : 50);
    world.run(20_000);
    nodes.get(1).kill();
    world.run(10_000);
    nodes.get(1).start();
    hosts(nodes).forEach(host -> host.workPerS = shard -> shard == 400 ? 75_000 : 50);
    world.run(30_000);
    assertThat(store.epochs[400]).isEqualTo(2);
    assertThat(hosts(nodes)).anyMatch(host -> host.shards().equals(List.of(400)));
    assertThat(nodes.get(1).hosts).allMatch(host -> host.shards().size() > 160);
  }

  @Test
  void norDoesOneThatIsBusyButNeedsNoLoopOfItsOwn() {
    List<Node> nodes = world.start("a", 3, 1);
    hosts(nodes).forEach(host -> host.workPerS = shard -> shard == 400 ? 6000 : 30);
    world.run(20_000);
    nodes.get(1).kill();
    world.run(10_000);
    long epoch = store.epochs[400];
    nodes.get(1).start();
    hosts(nodes).forEach(host -> host.workPerS = shard -> shard == 400 ? 6000 : 30);
    world.run(60_000);
    assertThat(store.epochs[400]).isEqualTo(epoch);
    assertThat(nodes.get(1).shards()).hasSizeGreaterThan(300);
  }

  @Test
  void aNodeThatStartedAloneDoesNotTakeEverythingBackAfterARestart() {
    Node first = world.node("a", 0, 1, 1);
    first.start();
    world.run(5000);
    List<Node> others = List.of(world.node("a", 1, 1, 1), world.node("a", 2, 1, 1));
    others.forEach(Node::start);
    world.run(500);
    first.kill();
    world.run(5000);
    first.start();
    world.throughout(30_000, () -> first.shards().size() < 400);
    assertThat(first.shards()).hasSizeGreaterThan(300);
  }

  @Test
  void aReturningNodeGetsNothingWhileItCatchesUpAndNothingElseMovesMeanwhile() {
    Node back = restartOneOfThree(Headroom.NONE);
    long fences = store.fences();
    world.run(30_000);
    assertThat(store.fences()).isEqualTo(fences);

    back.hosts.forEach(host -> host.headroom = Headroom.AMPLE);
    world.within(25_000, () -> back.shards().size() >= 341);
  }

  @Test
  void aReturningNodeStartsWithAFewShardsAndSlowsDownWhenStrained() {
    Node back = restartOneOfThree(Headroom.AMPLE);
    world.within(5000, () -> !back.shards().isEmpty());
    world.throughout(2000, () -> back.shards().size() <= 12);
    world.within(15_000, () -> back.shards().size() >= 64);

    back.hosts.forEach(host -> host.headroom = Headroom.LITTLE);
    world.throughout(5000, () -> back.shards().size() < 128);
    world.within(60_000, () -> back.shards().size() >= 341);
  }

  @Test
  void aNodeThatIsCatchingUpStillTakesShardsThatHaveNoOwner() {
    List<Node> nodes = world.serving("a", 3, 1);
    hosts(nodes).forEach(host -> host.headroom = Headroom.NONE);
    nodes.get(1).kill();
    world.within(
        1500, () -> nodes.get(0).shards().size() + nodes.get(2).shards().size() == Limits.SHARDS);
  }

  @Test
  void aBusyNodeThatStopsGivesUpItsShardsInStepsAndInFewRuns() {
    List<Node> nodes = world.serving("a", 3, 2);
    hosts(nodes).forEach(host -> host.workPerS = _ -> 30);
    world.run(5000);
    for (Node node : nodes) {
      int had = node.shards().size();
      long fences = store.fences();
      node.terminate();
      world.throughout(600, () -> node.shards().size() > had / 2);
      world.within(1500, node::dead);
      assertThat(store.fences() - fences).isEqualTo(had);
      assertThat(node.hosts).allMatch(host -> host.cutShort == 0);
      assertThat(hosts(nodes)).allMatch(host -> host.runs() <= 3);
      node.start();
      node.hosts.forEach(host -> host.workPerS = _ -> 30);
      world.run(40_000);
    }
  }

  @Test
  void besideANodeThatHasJustReturnedItTakesLonger() {
    List<Node> nodes = world.serving("a", 3, 1);
    restartSecond(nodes, Headroom.NONE);
    world.run(5000);
    Node node = nodes.getLast();
    int had = node.shards().size();
    long fences = store.fences();

    node.terminate();
    world.throughout(2000, () -> node.shards().size() > had / 2);
    world.within(7000, node::dead);

    assertThat(store.fences() - fences).isEqualTo(had);
    assertThat(node.hosts).allMatch(host -> host.cutShort == 0);
  }

  @Test
  void eachGroupsShardsBeginOnTheNodesOfItsReplicas() {
    store.groups = 3;
    store.hasReplica = (group, node) -> node % 3 == group;
    List<Node> nodes = world.serving("a", 9, 3);

    for (int index = 0; index < nodes.size(); index++) {
      assertThat(nodes.get(index).hosts).flatMap(FakeHost::groups).containsOnly(index % 3);
    }
  }

  @Test
  void withAGroupForEachNodeEachHostsOneOfItsOwnAndTellsTheStore() {
    store.groups = 9;
    store.hasReplica = (group, node) -> node / 3 == group % 3;
    List<Node> nodes = world.serving("a", 9, 3);

    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      assertThat(node.hosts).flatMap(FakeHost::groups).containsOnly(index / 3 + index % 3 * 3);
      assertThat(store.hosted.get(node.address).stream())
          .containsExactlyInAnyOrderElementsOf(node.shards());
    }
  }

  @Test
  void theShardsThatMakeWayForAHotOneAddNoCommits() {
    store.groups = 3;
    List<Node> nodes = world.serving("a", 9, 3);
    hosts(nodes).forEach(host -> host.workPerS = shard -> shard == 500 ? 40_000 : 120);

    world.run(20_000);

    assertThat(hosts(nodes)).anyMatch(host -> host.shards().equals(List.of(500)));
    assertThat(hosts(nodes)).flatMap(FakeHost::groups).hasSize(27);
  }

  private Node restartOneOfThree(Headroom headroom) {
    return restartSecond(world.serving("a", 3, 1), headroom);
  }

  private Node restartSecond(List<Node> nodes, Headroom headroom) {
    hosts(nodes).forEach(host -> host.workPerS = _ -> 30);
    world.run(5000);
    Node node = nodes.get(1);
    node.kill();
    world.run(5000);
    node.start();
    for (FakeHost host : node.hosts) {
      host.workPerS = _ -> 30;
      host.headroom = headroom;
    }
    return node;
  }

  @Test
  void nothingMovesByChoiceWhileTheStoreIsSlow() {
    world.serving("a", 3, 1);
    store.syncMs = () -> 300 + world.random.nextInt(2700);
    Node added = world.node("a", 3, 3, 1);
    added.start();
    world.run(60_000);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);

    store.syncMs = () -> 2;
    world.within(15_000, () -> added.shards().size() > 230);
  }

  @Test
  void aNewNodeGetsAShareInFewRuns() {
    world.serving("a", 12, 2);
    Node added = world.node("a", 12, 3, 2);
    added.start();
    world.within(10_000, () -> added.hosts.stream().allMatch(host -> host.shards().size() >= 36));
    world.run(20_000);
    assertThat(added.hosts).allMatch(host -> host.runs() <= 8);
    assertThat(store.fences() - Limits.SHARDS).isEqualTo(added.shards().size());
  }

  @Test
  void aDeadHostsShardsSpreadOverSeveralButNotAllOthers() {
    List<Node> nodes = world.serving("a", 24, 1);
    nodes.get(5).kill();
    world.run(20_000);
    assertThat(hosts(nodes).stream().filter(host -> host.shards().size() > 43))
        .hasSizeBetween(4, 8);
    assertThat(store.fences() - Limits.SHARDS).isLessThanOrEqualTo(43);
  }
}
