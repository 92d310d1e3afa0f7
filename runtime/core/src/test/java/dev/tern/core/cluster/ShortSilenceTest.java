package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.serveAll;
import static dev.tern.core.cluster.World.without;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that are told to replace one another soon. A region of nine has deputies. */
final class ShortSilenceTest {
  private final World world = new World(1);
  private final FakeStore store = world.store("a");

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void aFrozenNodeIsSoonReplacedWhateverThePhase(int count) {
    world.silenceMs = MembershipSettings.LEAST_SILENCE_MS;
    List<Node> nodes = world.serving("a", count, 3);

    for (int i = 0; i < 12; i++) {
      Node silent = i % 2 == 0 ? coordinator(nodes) : without(nodes, coordinator(nodes)).getFirst();
      silent.pause(5000);
      world.within(400, () -> serveAll(without(nodes, silent)));
      world.run(15_000 + world.random.nextInt(200));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void aPauseOf150MsMovesNothing(int count) {
    world.silenceMs = MembershipSettings.LEAST_SILENCE_MS;
    List<Node> nodes = world.serving("a", count, 3);
    long elections = store.elections();

    for (int i = 0; i < 90; i++) {
      nodes.get(i % count).pause(150);
      world.run(500 + world.random.nextInt(200));
    }

    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
    assertThat(store.elections()).isEqualTo(elections);
  }

  @Test
  void nodesThatLackTheSettingAreKept() {
    Node first = world.node("a", 0, 3, 2);
    List<Node> others = List.of(world.node("a", 1, 3, 2), world.node("a", 2, 3, 2));
    world.silenceMs = MembershipSettings.LEAST_SILENCE_MS;
    first.start();
    world.silenceMs = MembershipSettings.USUAL_SILENCE_MS;
    others.forEach(Node::start);

    world.run(60_000);

    assertThat(coordinator(List.of(first))).isEqualTo(first);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }
}
