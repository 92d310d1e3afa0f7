package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.hosts;
import static dev.tern.core.cluster.World.serveAll;
import static dev.tern.core.cluster.World.without;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class JoinAndLeaveTest {
  private final World world = new World(1);

  @Test
  void foundingRegionsRaceAndEachJoinsOnce() {
    world.directory.answersToLose = 2;
    List<List<Node>> regions =
        Stream.of("a", "b", "c", "d", "e").map(name -> world.start(name, 3, 1)).toList();
    world.within(3000, () -> regions.stream().allMatch(World::serveAll));
    world.within(
        1500,
        () ->
            regions.stream()
                .flatMap(List::stream)
                .allMatch(node -> node.first().membership.topology().version() == 5));
    assertThat(regions)
        .extracting(nodes -> nodes.getFirst().first().membership.region())
        .containsExactlyInAnyOrder(1, 2, 3, 4, 5);
  }

  @Test
  void aRegionThatCrashedBeforeHearingThatItJoinedKnowsItsOwnEntry() {
    List<Node> nodes = world.start("a", 3, 1);
    world.within(2000, () -> world.directory.topology.version() == 1);
    nodes.forEach(Node::kill);
    nodes.forEach(Node::start);
    world.within(3000, () -> serveAll(nodes));
    assertThat(world.directory.topology.regions()).hasSize(1);
  }

  @Test
  void newDisksDoNotAdoptAnActiveName() {
    List<Node> nodes = world.serving("a", 3, 1);
    nodes.forEach(Node::kill);
    world.wipe("a");
    nodes.forEach(Node::start);
    world.run(20_000);
    assertThat(hosts(nodes))
        .allSatisfy(
            host -> {
              assertThat(host.membership.region()).isZero();
              assertThat(host.membership.ready()).isFalse();
              assertThat(host.membership.status().problem()).contains("already a member");
            });
    assertThat(world.directory.topology.version()).isOne();
  }

  @Test
  void aRegionHasLeftOnlyWhenEveryShardIsEmptiedThoughItsCoordinatorDies() {
    world.serving("a", 1, 1);
    List<Node> near = world.serving("e", 1, 1);
    List<Node> nodes = world.serving("f", 3, 2);
    assertThat(leave(nodes, null)).isInstanceOf(Result.Ok.class);
    assertThat(world.directory.topology.regions().get(2).heir()).isEqualTo(2);

    hosts(nodes).forEach(host -> host.emptied = shard -> shard != 77);
    Node leader = coordinator(nodes);
    leader.kill();
    world.run(10_000);
    assertThat(without(nodes, leader).getLast().first().membership.status().emptiedShards())
        .isEqualTo(Limits.SHARDS - 1);
    assertThat(world.directory.topology.is(3, Standing.LEAVING)).isTrue();

    hosts(nodes).forEach(host -> host.emptied = _ -> true);
    world.within(3000, () -> near.getFirst().first().membership.topology().is(3, Standing.LEFT));
  }

  @Test
  void aRegionThatLeftStaysOutButItsNameMayJoinOnNewDisks() {
    world.serving("a", 1, 1);
    List<Node> nodes = world.serving("b", 3, 1);
    hosts(nodes).forEach(host -> host.emptied = _ -> true);
    leave(nodes, "a");
    world.within(3000, () -> world.directory.topology.is(2, Standing.LEFT));
    nodes.forEach(Node::kill);
    nodes.forEach(Node::start);
    world.run(20_000);
    assertThat(world.directory.topology.regions()).hasSize(2);

    nodes.forEach(Node::kill);
    world.wipe("b");
    nodes.forEach(Node::start);
    world.within(3000, () -> serveAll(nodes));
    assertThat(nodes.getFirst().first().membership.region()).isEqualTo(3);
  }

  @Test
  void aLeaveIsRefusedForTheLastRegionAnUnknownHeirOrASecondLeaver() {
    List<Node> first = world.serving("a", 1, 1);
    assertThat(leave(first, null)).asString().contains("last region");
    List<Node> second = world.serving("b", 1, 1);
    world.serving("c", 1, 1);
    assertThat(leave(first, "a")).asString().contains("No other active region");
    assertThat(leave(first, "c")).isInstanceOf(Result.Ok.class);
    assertThat(leave(first, "c")).isInstanceOf(Result.Ok.class);
    assertThat(leave(second, null)).asString().contains("only one may at a time");
    assertThat(world.directory.topology.version()).isEqualTo(4);
  }

  @Test
  void seedsFollowTheNodesThatAreAlive() {
    List<Node> nodes = world.serving("a", 9, 1);
    for (Node node : nodes.subList(0, 5)) {
      node.kill();
      world.run(2000);
    }
    world.run(12_000);
    assertThat(world.directory.topology.regions().getFirst().seeds())
        .contains(nodes.get(5).address, nodes.get(8).address);
  }

  private Result<Topology> leave(List<Node> nodes, @Nullable String heir) {
    List<Result<Topology>> results = new ArrayList<>();
    nodes.getLast().first().membership.requestLeave(heir, results::add);
    world.within(1000, () -> !results.isEmpty());
    return results.getFirst();
  }
}
