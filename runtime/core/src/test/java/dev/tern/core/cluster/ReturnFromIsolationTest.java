package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.hosts;
import static dev.tern.core.cluster.World.serveAll;
import static dev.tern.core.cluster.World.without;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that was cut off blames nobody for the silence, though its links return one by one. */
final class ReturnFromIsolationTest {
  private static final int NEXT_LINK_MS = 150;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void oneThatReachesTheStoreFirstDropsNoLiveNeighbour(int count) {
    for (int awayMs = 2000; awayMs <= 10_000; awayMs += 500) {
      World world = new World(awayMs);
      List<Node> nodes = world.serving("a", count, 2);
      Node away = without(nodes, coordinator(nodes)).getFirst();
      List<Node> others = without(nodes, away);
      world.isolate(away);
      world.store("a").unreachableFrom = away::has;
      world.run(awayMs);

      long elections = world.store("a").elections();
      world.store("a").unreachableFrom = _ -> false;
      for (int i = 0; i < 100 && world.store("a").elections() == elections; i++) {
        world.run(10);
      }
      for (int healed = 0; healed <= others.size(); healed++) {
        List<Node> cut = others.subList(healed, others.size());
        world.cut =
            (from, to) ->
                (away.has(from) || away.has(to))
                    && cut.stream().anyMatch(it -> it.has(from) || it.has(to));
        world.throughout(cut.isEmpty() ? 3000 : NEXT_LINK_MS, () -> lists(away, others));
      }
      world.within(10_000, () -> serveAll(nodes) && lists(away, nodes));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 5000, 10_000})
  void aRegionWhoseWholeNetworkWasDownDropsNobody(int downMs) {
    World world = new World(downMs);
    List<Node> nodes = world.serving("a", 3, 2);
    Node last = without(nodes, coordinator(nodes)).getFirst();
    world.cut = (from, to) -> !Member.sameProcess(from, to);
    world.store("a").unreachableFrom = _ -> true;
    world.run(downMs);

    world.store("a").unreachableFrom = _ -> false;
    world.run(NEXT_LINK_MS);
    world.isolate(last);
    world.run(NEXT_LINK_MS);
    world.heal();

    world.throughout(10_000, () -> nodes.stream().allMatch(it -> lists(it, nodes)));
    assertThat(serveAll(nodes)).isTrue();
  }

  private static boolean lists(Node viewer, List<Node> nodes) {
    return viewer.first().membership.hosts().stream()
        .map(MembershipStatus.Host::address)
        .toList()
        .containsAll(hosts(nodes).stream().map(FakeHost::address).toList());
  }
}
