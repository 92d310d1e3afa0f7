package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.hosts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.store.Store;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator whose assignment names no other process. */
final class LoneNodeTest {
  private final World world = new World(1);
  private final FakeStore store = world.store("a");

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void staysInTouchThoughItsOwnOldFencesLandLate(int loops) {
    List<FakeHost> hosts = hosts(world.serving("a", 1, loops));

    for (int fence = 0; fence < 6; fence++) {
      store.epochs[Store.SYSTEM_SHARD]++;
      world.throughout(
          1500, () -> hosts.stream().noneMatch(host -> host.membership.mayBeReplaced()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void stillBacksOffFromARivalThatItCannotHear(int loops) {
    world.isolate(world.serving("a", 2, loops).getFirst());
    world.run(60_000);

    // One election in 2 s. Without backing off there are several a second.
    assertThat(store.elections()).isLessThan(30);
  }
}
