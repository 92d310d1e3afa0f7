package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.hosts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** Shards leave a node that is much slower than its peers, and come back slowly. */
final class SlowMachineTest {
  private static final int SLOW_MICROS = 15_000;
  private static final int HOT = 400;

  private final World world = new World(1);
  private final FakeStore store = world.store("a");
  private List<Node> nodes = List.of();

  @Test
  void aSlowNodeIsEmptiedWithinSecondsAndNamed() {
    Node slow = serve(3, 1, _ -> 10).get(1);
    int had = slow.shards().size();

    slow.lag(SLOW_MICROS);

    world.within(5000, () -> slow.shards().isEmpty() && World.serveAll(nodes));
    world.run(60_000);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS + had);
    assertThat(slow.first().cutShort).isZero();
    assertThat(hosts(nodes)).allMatch(host -> host.runs() <= 3);
    assertThat(hosts(nodes))
        .flatMap(host -> host.membership.status().slowNodes())
        .containsExactly("node" + slow.address.port());
  }

  @Test
  void soIsTheCoordinatorsOwn() {
    Node slow = World.coordinator(serve(3, 2, _ -> 10));
    slow.lag(SLOW_MICROS);
    world.within(5000, () -> slow.shards().isEmpty());
  }

  @Test
  void nothingMovesWhenAllOrMostAreSlow() {
    serve(3, 1, _ -> 10);
    nodes.forEach(node -> node.lag(SLOW_MICROS + 4000 * nodes.indexOf(node)));
    world.run(30_000);
    nodes.getFirst().lag(0);
    nodes.getLast().lag(SLOW_MICROS);
    world.run(30_000);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }

  @Test
  void theOthersTakeOnlyWhatTheyHaveRoomFor() {
    Node slow = serve(3, 1, _ -> 50).get(1);

    slow.lag(SLOW_MICROS);

    world.throughout(60_000, () -> hosts(nodes).stream().allMatch(it -> it.carriedPerS() < 22_000));
    assertThat(slow.shards()).hasSizeBetween(160, 200);
  }

  @Test
  void andNothingWhenAllAreOverloaded() {
    serve(3, 1, _ -> 70).get(1).lag(SLOW_MICROS);
    world.run(30_000);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }

  @Test
  void theHotShardGoesFirstAndToTheSoundestNode() {
    Node slow = serve(4, 2, shard -> shard == HOT ? 9000 : 20).get(1);
    nodes.forEach(node -> node.lag(node == nodes.getLast() ? 10 : 200));
    world.run(60_000);
    assertThat(slow.shards()).contains(HOT);

    slow.lag(SLOW_MICROS);

    world.within(3500, () -> nodes.getLast().shards().contains(HOT));
    assertThat(slow.shards()).isNotEmpty();
  }

  @Test
  void aHotShardThatSlowsWhateverHostsItMovesEverMoreSeldom() {
    serve(5, 1, shard -> shard == HOT ? 9000 : 5);
    for (int second = 0; second < 600; second++) {
      nodes.forEach(node -> node.lag(node.shards().contains(HOT) ? SLOW_MICROS : 0));
      world.run(1000);
    }
    assertThat(store.epochs[HOT]).isBetween(2L, 8L);
  }

  @Test
  void aNodeGetsWorkBackLaterAfterEachRelapse() {
    Node slow = serve(3, 1, _ -> 30).get(1);
    for (long recoveryMs : new long[] {20_000, 40_000, 80_000}) {
      slow.lag(SLOW_MICROS);
      world.within(15_000, () -> slow.shards().isEmpty());
      slow.lag(0);
      world.throughout(recoveryMs - 500, () -> slow.shards().isEmpty());
      world.throughout(2000, () -> slow.shards().size() < 20);
      world.within(30_000, () -> slow.shards().size() > 250);
    }
  }

  @Test
  void aLagThatWaversAboutTheLimitMovesEachShardOnce() {
    Node slow = serve(3, 1, _ -> 10).get(1);
    int had = slow.shards().size();
    for (int i = 0; i < 40; i++) {
      slow.lag(i % 2 == 0 ? 2000 : 50);
      world.run(3000);
    }
    assertThat(store.fences()).isEqualTo(Limits.SHARDS + had);
  }

  @Test
  void aMildSpellMovesOnlyTheHotShardUnlessItLasts() {
    Node slow = serve(3, 2, shard -> shard == HOT ? 9000 : 10).get(1);
    long fences = store.fences();

    slow.lag(1000);
    world.run(30_000);
    assertThat(slow.shards()).doesNotContain(HOT);
    assertThat(store.fences()).isEqualTo(fences + 1);

    world.within(20_000, () -> slow.shards().isEmpty());
  }

  @Test
  void aSlowNodeInheritsNothingUnlessItIsTheLast() {
    Node slow = serve(3, 1, _ -> 10).get(1);
    slow.lag(SLOW_MICROS);
    world.run(5000);

    nodes.getLast().kill();
    world.throughout(5000, () -> slow.shards().isEmpty());
    assertThat(nodes.getFirst().shards()).hasSize(Limits.SHARDS);

    nodes.getFirst().terminate();
    world.within(12_000, () -> slow.shards().size() == Limits.SHARDS);
  }

  @Test
  void shardsGoToLoopsThatCommitToTheirGroupAlready() {
    store.groups = 3;
    Node slow = serve(9, 3, _ -> 100).get(4);
    long before = commitStreams();

    slow.lag(SLOW_MICROS);

    world.within(5500, () -> slow.shards().isEmpty() && World.serveAll(nodes));
    assertThat(commitStreams()).isLessThan(before);
  }

  @Test
  void orElseToTheNodesOfTheirReplicas() {
    store.groups = 9;
    store.hasReplica = (group, node) -> node / 3 == group % 3;
    Node slow = serve(9, 3, _ -> 100).get(4);
    List<Integer> had = List.copyOf(slow.shards());

    slow.lag(SLOW_MICROS);
    world.within(5500, () -> slow.shards().isEmpty() && World.serveAll(nodes));

    assertThat(List.of(nodes.get(3), nodes.get(5))).flatMap(Node::shards).containsAll(had);
  }

  private long commitStreams() {
    return hosts(nodes).stream().flatMap(it -> it.groups().stream()).count();
  }

  private List<Node> serve(int count, int loops, IntToLongFunction workPerS) {
    nodes = world.serving("a", count, loops);
    for (FakeHost host : hosts(nodes)) {
      host.workPerS = workPerS;
      host.capacityPerS = 30_000;
    }
    world.run(10_000);
    return nodes;
  }
}
