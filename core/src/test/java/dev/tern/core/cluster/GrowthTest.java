package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.serveAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class GrowthTest {
  private final World world = new World(1);

  @Test
  void withFiveRegionsOf200HostsEachIdleHostStaysQuiet() {
    List<List<Node>> regions =
        Stream.of("a", "b", "c", "d", "e")
            .map(name -> world.start(name, 99 + name.charAt(0) % 3, 2))
            .toList();
    world.run(8000);
    assertThat(regions).allMatch(World::serveAll);
    List<Address> coordinators =
        regions.stream()
            .map(nodes -> nodes.getFirst().first().membership.status().coordinator())
            .toList();
    List<FakeLoop> loops =
        world.loops.values().stream().filter(loop -> !coordinators.contains(loop.address)).toList();
    world.loops.values().forEach(loop -> loop.messagesSent = loop.bytesSent = 0);
    world.run(10_000);

    // A heartbeat, and a ping to at most three hosts in each other region, five times a second.
    assertThat(loops)
        .allSatisfy(
            loop -> {
              assertThat(loop.messagesSent / 10).isBetween(25L, 65L);
              assertThat(loop.bytesSent / 10).isLessThan(4000);
              assertThat(loop.dialled).hasSizeLessThan(25);
            });
    assertThat(coordinators)
        .allSatisfy(
            address ->
                assertThat(world.loops.get(address).messagesSent / 10).isLessThan(202 * 5 + 65));
  }

  @Test
  void aLargeRegionLosesItsCoordinatorsWholeZoneAndElectsOnce() {
    List<Node> nodes = world.serving("a", 200, 1);
    long elections = world.store("a").elections();
    String zone = coordinator(nodes).zone;
    nodes.stream().filter(node -> node.zone.equals(zone)).forEach(node -> node.pause(60_000));
    world.run(1450);
    assertThat(serveAll(nodes.stream().filter(node -> !node.zone.equals(zone)).toList())).isTrue();
    assertThat(world.store("a").elections()).isEqualTo(elections + 1);
  }
}
