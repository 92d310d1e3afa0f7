package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.coordinator;
import static dev.tern.core.cluster.World.hosts;
import static dev.tern.core.cluster.World.serveAll;
import static dev.tern.core.cluster.World.without;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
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
    Membership survivor = leader.first().membership;
    List<Integer> shards =
        IntStream.range(0, Limits.SHARDS)
            .filter(it -> survivor.owner(it) instanceof Address owner && follower.has(owner))
            .boxed()
            .toList();
    List<FakeHost> others = hosts(without(nodes, follower));
    BooleanSupplier anyFree =
        () ->
            others.stream()
                .anyMatch(
                    host ->
                        shards.stream()
                            .anyMatch(it -> host.serves(it) && !host.membership.rivalled(it)));
    follower.kill();

    world.throughout(550, () -> !anyFree.getAsBoolean());
    assertThat(serveAll(without(nodes, follower))).isTrue();
    world.within(300, anyFree);
  }
}
