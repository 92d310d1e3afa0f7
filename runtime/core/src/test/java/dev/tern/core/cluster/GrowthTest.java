package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.serveAll;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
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
    Collection<FakeLoop> loops = world.loops.values();
    loops.forEach(loop -> loop.messagesSent = loop.bytesSent = 0);
    loops.forEach(loop -> loop.sentTo.clear());
    world.run(10_000);

    // A heartbeat, and a ping to at most three hosts in each other region, five times a second.
    // Only a region's coordinator and its fifteen deputies do more.
    assertThat(loops)
        .filteredOn(
            loop ->
                loop.messagesSent / 10 > 65
                    || loop.bytesSent / 10 >= 4000
                    || loop.dialled.size() >= 25)
        .hasSizeLessThanOrEqualTo(5 * 16);
    assertThat(loops)
        .allSatisfy(
            loop -> {
              assertThat(loop.messagesSent / 10).isBetween(25L, 300L);
              assertThat(loop.bytesSent / 10).isLessThan(12_000);
              assertThat(loop.sentTo).hasSizeLessThan(45);
            });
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
