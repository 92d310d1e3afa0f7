package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.hosts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node works on as few of its loops as its load needs. */
final class SpareLoopsTest {
  /** So with four nodes, each call a second of every shard makes a loop 1% busy. */
  private static final int CAPACITY_PER_S = 25_600;

  private static final int HOT = 400;

  private World world = new World(1);
  private FakeStore store = world.store("a");
  private List<Node> nodes = List.of();
  private List<List<Integer>> firstShards = List.of();

  @Test
  void aNodeThatIsHalfBusyKeepsToOneLoopAndOneGroup() {
    store.groups = 4;
    serve(4, 3);

    load(_ -> 55);
    world.run(120_000);

    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
    assertThat(hosts(nodes)).flatMap(FakeHost::groups).hasSize(4);
  }

  @Test
  void aFullLoopSpillsHalfToOneOtherOfItsNode() {
    serve(4, 3);

    load(shard -> shard < 256 ? 70 : 52);
    world.within(15_000, () -> inUse(nodes.getFirst()).equals(List.of(128, 128)));
    world.run(120_000);

    assertThat(store.fences()).isEqualTo(Limits.SHARDS + 128);
    assertNoShardLeftItsNode();
  }

  @Test
  void aSaturatedLoopSpillsToAllOfThemAtOnce() {
    serve(4, 4);

    load(_ -> 200);

    world.within(7000, () -> hosts(nodes).stream().allMatch(it -> it.shards().size() == 64));
    assertNoShardLeftItsNode();
    assertThat(hosts(nodes)).allMatch(it -> it.runs() == 1 && it.cutShort == 0);
  }

  @Test
  void aBurstOfASecondSpillsNothing() {
    serve(4, 2);
    for (int i = 0; i < 10; i++) {
      load(_ -> 200);
      world.run(900);
      load(_ -> 30);
      world.run(5000);
    }
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }

  @Test
  void loopsAreGatheredOnceASurgeIsOver() {
    serve(4, 4);
    load(_ -> 200);
    world.run(20_000);

    load(_ -> 40);

    world.within(120_000, () -> nodes.stream().allMatch(it -> inUse(it).equals(List.of(256))));
    assertNoShardLeftItsNode();
  }

  @Test
  void aLoadThatComesAndGoesMovesShardsEverMoreSeldom() {
    serve(4, 2);
    for (int i = 0; i < 20; i++) {
      load(_ -> 100);
      world.run(15_000);
      load(_ -> 20);
      world.run(40_000);
    }
    assertThat(store.fences()).isLessThanOrEqualTo(Limits.SHARDS + 5 * Limits.SHARDS / 2);
  }

  @Test
  void aHotShardGetsItsLoopWithoutAnotherNodeTakingAnything() {
    serve(4, 2);

    load(shard -> shard == HOT ? 12_000 : 30);
    world.within(15_000, () -> nodes.get(1).first().shards().equals(List.of(HOT)));
    world.run(120_000);

    assertThat(store.fences()).isEqualTo(Limits.SHARDS + 255);
    assertNoShardLeftItsNode();
  }

  @Test
  void aLostNodesShardsAreSharedAmongWorkingAndSpareLoopsAndStayThere() {
    serve(4, 2);
    load(_ -> 46);
    world.run(10_000);
    List<Node> heirs = nodes.subList(0, 3);

    nodes.getLast().kill();
    world.within(500, () -> World.serveAll(heirs));
    world.run(120_000);

    assertThat(heirs).allSatisfy(it -> assertThat(it.hosts.get(1).shards()).hasSizeBetween(41, 44));
    assertThat(store.fences()).isEqualTo(Limits.SHARDS + 256);
  }

  @Test
  void inALargeRegionOnlySparesInherit() {
    serve(16, 2);
    List<Node> heirs = nodes.subList(0, 15);

    nodes.getLast().kill();
    world.within(500, () -> World.serveAll(heirs));

    assertThat(heirs).allMatch(it -> it.first().shards().size() == 64);
    assertThat(heirs).allMatch(it -> it.hosts.getLast().shards().size() <= 7);
  }

  @Test
  void lostShardsGoBackWhenTheirNodeReturnsThoughOthersHaveSpilled() {
    serve(4, 2);
    IntToLongFunction work = shard -> shard < 512 ? 65 : 55;
    load(work);
    world.run(40_000);
    nodes.getLast().kill();
    world.run(10_000);

    nodes.getLast().start();
    load(work);
    world.run(60_000);

    assertNoShardLeftItsNode();
    assertThat(nodes).map(it -> inUse(it).size()).containsExactly(2, 2, 1, 1);
  }

  @Test
  void aLostHotShardGoesToASpare() {
    serve(4, 2);
    Node lost = World.without(nodes, World.coordinator(nodes)).getFirst();
    int hot = lost.shards().get(100);
    load(shard -> shard == hot ? 12_000 : 30);
    world.run(30_000);

    lost.kill();

    world.within(500, () -> hosts(nodes).stream().anyMatch(it -> it.shards().equals(List.of(hot))));
  }

  @Test
  void aSpareKnowsOfACutBeforeItInherits() {
    serve(3, 2);
    List<Node> abroad = world.serving("b", 3, 2);
    Membership spare = nodes.getFirst().hosts.getLast().membership;
    int far = abroad.getFirst().first().membership.region();
    world.throughout(20_000, () -> spare.silenceMs(far, 0) < 700);

    world.cut = (from, to) -> !from.region().equals(to.region());
    world.run(5000);
    nodes.getLast().kill();

    world.within(500, () -> World.serveAll(nodes.subList(0, 2)));
    int inherited = nodes.getFirst().hosts.getLast().shards().getFirst();
    assertThat(spare.silenceMs(far, inherited)).isGreaterThan(5000);
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underAnySteadyLoadTheShardsComeToRestWithNoLoopFullBesideAnEmptyOne(int seed) {
    world = new World(seed);
    store = world.store("a");
    serve(1 + world.random.nextInt(6), 2 + world.random.nextInt(3));
    for (int phase = 0; phase < 2; phase++) {
      long each = world.random.nextInt(40 * nodes.size());
      int skewed = world.random.nextInt(Limits.SHARDS);
      int hot = world.random.nextInt(2 * Limits.SHARDS);
      long hotPerS = 4000L + world.random.nextInt(20_000);
      load(shard -> shard == hot ? hotPerS : shard < skewed ? each : each / 2);
      world.run(150_000);
    }

    long fences = store.fences();
    world.run(120_000);

    assertThat(store.fences()).isEqualTo(fences);
    assertThat(nodes)
        .filteredOn(node -> inUse(node).size() < node.hosts.size())
        .flatMap(node -> node.hosts)
        .allMatch(it -> it.shards().size() == 1 || it.carriedPerS() < 0.63 * CAPACITY_PER_S);
  }

  private void assertNoShardLeftItsNode() {
    assertThat(shardsOfNodes()).isEqualTo(firstShards);
  }

  private List<List<Integer>> shardsOfNodes() {
    return nodes.stream().map(node -> node.shards().stream().sorted().toList()).toList();
  }

  /** How many shards each of the node's loops has, without the empty ones. */
  private static List<Integer> inUse(Node node) {
    return node.hosts.stream().map(it -> it.shards().size()).filter(it -> it > 0).toList();
  }

  private void serve(int count, int loops) {
    nodes = world.serving("a", count, loops);
    firstShards = shardsOfNodes();
  }

  private void load(IntToLongFunction workPerS) {
    hosts(nodes).forEach(host -> host.carry(workPerS, CAPACITY_PER_S));
  }
}
