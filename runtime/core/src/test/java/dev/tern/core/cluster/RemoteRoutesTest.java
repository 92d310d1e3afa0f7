package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.hosts;
import static dev.tern.core.cluster.World.serveAll;
import static dev.tern.core.cluster.World.without;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

final class RemoteRoutesTest {
  private final World world;
  private final List<Node> nodes;
  private final FakeLoop loop;
  private final RemoteRoutes routes;

  RemoteRoutesTest(RepetitionInfo repetition) {
    world = new World(repetition.getCurrentRepetition());
    loop = new FakeLoop(world, new Address("a", "client", 1, 0));
    routes = new RemoteRoutes(loop, loop, World.seeds("a", 1));
    world.run(1000);
    nodes = world.serving("a", 6, 2);
  }

  @RepeatedTest(3)
  void aFailoverIsPushedWhicheverNodeIsPaused() {
    for (Node node : nodes) {
      node.pause(3000);
      world.within(1200, () -> serveAll(without(nodes, node)));
      world.within(10, () -> routesTo(without(nodes, node)));
      world.run(12_000);
    }
  }

  @RepeatedTest(3)
  void doubtsFindAChangeThatWasNotPushed() {
    world.cut = (_, to) -> to.equals(loop.address);
    Node seed = nodes.getFirst();
    int shard = seed.shards().getFirst();
    seed.pause(60_000);
    world.run(1500);
    world.heal();
    routes.doubt(shard);
    world.within(10, () -> routesTo(without(nodes, seed)));
  }

  @RepeatedTest(3)
  void neitherIdlingNorAStormOfDoubtsSendsMuch() {
    long before = loop.messagesSent;
    world.run(30_000);
    assertThat(loop.messagesSent - before).isEqualTo(10);
    for (int i = 0; i < 1000; i++) {
      routes.doubt(i);
      world.run(1);
    }
    assertThat(loop.messagesSent - before).isBetween(20L, 21L);
  }

  @RepeatedTest(3)
  void aSeedOfAnotherRegionThatAnswersLateDoesNotLeadAway() {
    List<Address> seeds = List.of(World.seeds("a", 1).getFirst(), World.seeds("b", 1).getFirst());
    FakeLoop own = new FakeLoop(world, new Address("a", "client", 2, 0));
    RemoteRoutes mixed = new RemoteRoutes(own, own, seeds);
    world.within(5000, () -> mixed.region() == routes.region());
    world.serving("b", 1, 1);

    world.throughout(
        10_000,
        () -> {
          mixed.doubt(0);
          return mixed.region() == routes.region();
        });
  }

  private boolean routesTo(List<Node> owners) {
    return hosts(owners).stream()
        .allMatch(
            host ->
                host.shards().stream()
                    .allMatch(shard -> host.address().equals(routes.owner(shard))));
  }
}
