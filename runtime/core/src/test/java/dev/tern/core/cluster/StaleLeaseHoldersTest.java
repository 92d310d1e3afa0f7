package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.hosts;
import static dev.tern.core.cluster.World.serveAll;
import static dev.tern.core.cluster.World.without;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

final class StaleLeaseHoldersTest {
  private static final int SEEDS = 8;

  private final World world;
  private final List<Node> nodes;
  private final Node leader;
  private final Node follower;

  StaleLeaseHoldersTest(RepetitionInfo repetition) {
    world = new World(repetition.getCurrentRepetition());
    nodes = world.serving("a", 3, 2);
    leader = coordinator(nodes);
    follower = without(nodes, leader).getFirst();
  }

  /** A firewall that declines connections looks just like this, while the host lives on. */
  @RepeatedTest(SEEDS)
  void theShardsOfANodeThatWasKilledAreRivalledUntilItsLeaseIsOver() {
    assertRivalledAfterKill(nodes, follower, 550, 850);
  }

  @RepeatedTest(SEEDS)
  void aCoordinatorThatHadNoDeputiesHadALeaseOfTheUsualLength() {
    assertRivalledAfterKill(nodes, leader, 650, 770);
  }

  @RepeatedTest(SEEDS)
  void oneThatHadDeputiesMayHaveHadALongerOne() {
    List<Node> large = world.serving("b", 9, 2);
    assertRivalledAfterKill(large, coordinator(large), 850, 1000);
  }

  @RepeatedTest(SEEDS)
  void aLoopThatIsSilentMayHaveBackedItForLonger() {
    follower.hosts.getLast().loop.pause(400);
    assertRivalledAfterKill(nodes, leader, 850, 1000);
  }

  @RepeatedTest(SEEDS)
  void aCoordinatorBehindAFirewallDoubtsItselfBeforeItsHeirsAnswer() {
    BooleanSupplier anyFree = anyShardIsFree(nodes, leader);
    for (FakeHost host : hosts(without(nodes, leader))) {
      leader.hosts.forEach(it -> host.loop.refusedBy(it.address()));
    }
    world.isolate(leader);
    world.store("a").unreachableFrom = leader::has;

    world.within(770, anyFree);

    assertThat(leader.hosts).allMatch(host -> host.membership.mayBeReplaced());
  }

  private void assertRivalledAfterKill(List<Node> region, Node lost, int leastMs, int mostMs) {
    BooleanSupplier anyFree = anyShardIsFree(region, lost);
    lost.kill();

    world.throughout(leastMs, () -> !anyFree.getAsBoolean());
    assertThat(serveAll(without(region, lost))).isTrue();
    world.within(mostMs - leastMs, anyFree);
  }

  private static BooleanSupplier anyShardIsFree(List<Node> region, Node lost) {
    List<Integer> shards = lost.shards();
    List<FakeHost> others = hosts(without(region, lost));
    return () ->
        others.stream()
            .anyMatch(
                host ->
                    shards.stream()
                        .anyMatch(it -> host.serves(it) && !host.membership.rivalled(it)));
  }
}
