package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.hosts;
import static dev.tern.core.cluster.World.serveAll;
import static dev.tern.core.cluster.World.without;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class RemoteRegionsTest {
  private final World world = new World(1);

  /** Region 1, which is 242 ms there and back from region 2. */
  private final List<Node> here = world.serving("a", 3, 2);

  private final List<Node> there = world.serving("g", 4, 1);

  @Test
  void aHealthyLinkNeverLooksSilent() {
    assertThat(knowOwners(here, there)).isTrue();
    world.throughout(10_000, () -> worstSilenceMs(here, 2) < 300 && worstSilenceMs(there, 1) < 300);
    assertThat(here.getFirst().first().membership.status().links())
        .singleElement()
        .extracting(MembershipStatus.Link::roundTripMs)
        .isEqualTo(242L);
  }

  @Test
  void aCutInOneDirectionIsSilenceOnBothSides() {
    world.cut = (from, to) -> from.region().equals("a") && to.region().equals("g");
    world.run(5000);
    assertThat(worstSilenceMs(here, 2)).isBetween(4500L, 5300L);
    assertThat(worstSilenceMs(there, 1)).isBetween(4500L, 5300L);
    world.heal();
    world.within(600, () -> worstSilenceMs(here, 2) < 300 && worstSilenceMs(there, 1) < 300);
  }

  @Test
  void aFailoverIsKnownAbroadWithinARoundTripAndIsNoSilenceToTheNewOwners() {
    Node lost = coordinator(there);
    List<Node> left = without(there, lost);
    lost.pause(60_000);
    world.within(1200, () -> serveAll(left));
    world.within(242, () -> knowOwners(here, left));
    world.throughout(5000, () -> worstSilenceMs(here, 2) < 700 && worstSilenceMs(left, 1) < 700);
  }

  @Test
  void everyHostThatMayInheritAShardIsKeptConnectedToThoseAbroad() {
    world.run(60_000);
    world.loops.values().forEach(loop -> loop.sentTo.clear());
    world.run(20_000);
    for (FakeHost near : hosts(here)) {
      for (FakeHost far : hosts(there)) {
        assertThat(near.loop.sentTo).contains(far.address());
        assertThat(far.loop.sentTo).contains(near.address());
      }
    }
  }

  @Test
  void regionsThatBothChangedWhileApartFindEachOtherAgain() {
    world.cut = (from, to) -> !from.region().equals(to.region());
    here.getFirst().kill();
    there.getFirst().kill();
    world.run(5000);
    world.heal();
    List<Node> leftHere = here.subList(1, 3);
    List<Node> leftThere = there.subList(1, 4);
    world.within(1000, () -> knowOwners(leftHere, leftThere) && knowOwners(leftThere, leftHere));
  }

  @Test
  void pingsCarryTheTopologyToARegionWithoutTheDirectory() {
    world.directory.unreachableFrom = address -> address.region().equals("a");
    world.start("c", 1, 1);
    world.within(
        4000, () -> hosts(here).stream().allMatch(host -> host.membership.owner(3, 0) != null));
  }

  private static boolean knowOwners(List<Node> knowers, List<Node> owners) {
    return hosts(owners).stream()
        .allMatch(
            owner ->
                owner.shards().stream()
                    .allMatch(
                        shard ->
                            hosts(knowers).stream()
                                .filter(host -> host.serves(shard))
                                .allMatch(
                                    host ->
                                        host.loop.reaches(
                                            host.membership.owner(owner.membership.region(), shard),
                                            owner.address()))));
  }

  private static long worstSilenceMs(List<Node> nodes, int region) {
    return hosts(nodes).stream()
        .flatMapToLong(
            host ->
                host.shards().stream().mapToLong(shard -> host.membership.silenceMs(region, shard)))
        .max()
        .orElseThrow();
  }
}
