package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.hosts;
import static dev.tern.core.cluster.World.without;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

final class LeaseQuorumsTest {
  private static final int SEEDS = 4;

  private final World world;
  private final List<Node> nodes;

  LeaseQuorumsTest(RepetitionInfo repetition) {
    world = new World(repetition.getCurrentRepetition());
    nodes = world.serving("a", 5, 1);
  }

  /** Two of five are most of an assignment of three, which the other three never got. */
  @RepeatedTest(SEEDS)
  void twoNodesServeOnUnderAnAssignmentThatOnlyTheyHave() {
    Node leader = coordinator(nodes);
    List<Node> others = without(nodes, leader);
    List<Node> pair = List.of(leader, others.getFirst());
    Node third = others.get(1);
    List<Node> dropped = others.subList(2, 4);
    FakeStore store = world.store("a");
    long before = leader.first().membership.status().assignment();
    store.unreachableFrom = host -> isIn(dropped, host);
    world.cut = (from, to) -> isIn(dropped, from) != isIn(dropped, to);
    world.run(550);
    world.cut = world.cut.or((from, to) -> third.has(to) && !third.has(from));
    world.within(1000, () -> leader.first().membership.status().hosts().size() == 3);
    world.within(0, () -> third.first().membership.status().assignment() == before);

    world.run(5);
    store.unreachableFrom = _ -> true;
    world.cut = (from, to) -> isIn(pair, from) != isIn(pair, to);
    world.run(2500);
    store.unreachableFrom = host -> isIn(pair, host);

    for (int i = 0; i < 100; i++) {
      world.run(100);
      world.within(0, this::noShardHasTwoHostsThatAnswer);
    }
  }

  private boolean noShardHasTwoHostsThatAnswer() {
    List<FakeHost> leased =
        hosts(nodes).stream().filter(it -> !it.membership.mayBeReplaced()).toList();
    return IntStream.range(0, Limits.SHARDS)
        .allMatch(
            shard ->
                leased.stream()
                        .filter(
                            it ->
                                it.address().equals(it.membership.owner(shard))
                                    && !it.membership.rivalled(shard))
                        .count()
                    < 2);
  }

  private static boolean isIn(List<Node> some, Address host) {
    return some.stream().anyMatch(it -> it.has(host));
  }
}
