package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.hosts;
import static dev.tern.core.cluster.World.serveAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever faults overlap, a region comes to serve every shard once they stop, and then to rest.
 */
@ParameterizedClass
@MethodSource("seeds")
final class ConvergenceTest {
  private final World world;
  private final FakeStore store;
  private final List<Node> nodes;

  /**
   * A fixed share of the seeds, and those that once failed. Set the property to run more. Regions
   * of seeds below 1 are large enough for deputies.
   */
  static IntStream seeds() {
    int count = Integer.getInteger("tern.membership.seeds", 120);
    return IntStream.concat(IntStream.rangeClosed(-count / 10, count), IntStream.of(118, 196, 1430))
        .distinct();
  }

  ConvergenceTest(int seed) {
    world = new World(seed);
    world.run(world.random.nextInt(1000));
    store = world.store("a");
    int count = 1 + world.random.nextInt(7) + (seed > 0 ? 0 : HeartbeatRoute.MOST_DIRECT);
    nodes = world.start("a", count, 1 + world.random.nextInt(3));
  }

  @Test
  void aRegionRecoversFromAnyMixOfFaults() {
    for (int i = 0; i < 40; i++) {
      world.run(world.random.nextInt(1500));
      injectFault(nodes.get(world.random.nextInt(nodes.size())));
    }
    world.run(5000);
    endFaults();

    world.run(6000);
    world.within(1000, () -> serveAll(nodes));
    world.run(25_000);
    long fences = store.fences();
    long elections = store.elections();
    world.run(10_000);
    assertThat(store.fences()).isEqualTo(fences);
    assertThat(store.elections()).isEqualTo(elections);
    int share = Limits.SHARDS / hosts(nodes).size();
    assertThat(hosts(nodes))
        .allSatisfy(
            host -> {
              assertThat(host.membership.ready()).isTrue();
              assertThat(host.shards()).hasSizeGreaterThan(share * 3 / 4);
            });
  }

  private void injectFault(Node node) {
    switch (world.random.nextInt(11)) {
      case 0 -> node.kill();
      case 1 -> node.terminate();
      case 2, 3 -> nodes.stream().filter(Node::dead).findFirst().ifPresent(Node::start);
      case 4 -> node.pause(world.random.nextInt(4000));
      case 5 -> world.isolate(node);
      case 6 -> {
        long links = world.random.nextLong();
        world.cut =
            (from, to) ->
                from.port() != to.port()
                    && (links >>> (from.port() % 8 * 8 + to.port() % 8) & 1) == 1;
      }
      case 7 -> world.cut = (_, _) -> world.random.nextInt(4) == 0;
      case 8 -> store.goDown(world.random.nextInt(5000));
      case 9 -> store.syncMs = () -> world.random.nextInt(3000);
      default -> {
        world.heal();
        store.syncMs = () -> 2;
      }
    }
  }

  private void endFaults() {
    world.heal();
    store.syncMs = () -> 2;
    world.run(4000);
    nodes.stream().filter(Node::dead).forEach(Node::start);
  }
}
