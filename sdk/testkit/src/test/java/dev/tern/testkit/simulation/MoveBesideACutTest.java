package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The west and the east are cut apart, and the north reaches both. */
final class MoveBesideACutTest {
  private static final SimLinks.Cut WEST_FROM_EAST =
      (from, to) -> Set.of("west", "east").equals(Set.copyOf(List.of(from.region(), to.region())));

  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
  private final SimClient inWest = clientOfNew("west");
  private final SimClient inEast = clientOfNew("east");
  private final SimClient inNorth = clientOfNew("north");

  @BeforeEach
  void fillThePurseInTheWest() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    for (SimClient client : List.of(inWest, inEast, inNorth)) {
      assertThat(ask(client, append())).isInstanceOf(Answer.Confirmed.class);
    }
  }

  @Test
  void movesToAndFromTheNorthGoOn() {
    cluster.links().add(WEST_FROM_EAST);
    world.runForMs(5000);

    for (SimClient client : List.of(inNorth, inWest, inNorth)) {
      assertThat(ask(client, append().withMoveHere())).isInstanceOf(Answer.Confirmed.class);
    }
    assertThat(ask(inEast, append().withMoveHere())).isInstanceOf(Answer.Confirmed.class);
    assertThat(ask(inNorth, append().withMoveHere())).isInstanceOf(Answer.Confirmed.class);
    assertThat(cluster.count(HostStats.Event.HANDOVER_TAKEN)).isEqualTo(5);
  }

  @Test
  void anActorThatTheCutCatchesOnItsWayIsRefusedUntilItHealsAndLosesNothing() {
    cutAMoveShort();
    world.runForMs(10_000);

    assertThat(ask(inNorth, append())).isInstanceOf(Answer.Refused.class);

    cluster.links().remove(WEST_FROM_EAST);
    world.runForMs(10_000);
    assertThat(ask(inNorth, append()))
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(4));
  }

  @Test
  @ExpectedToFail("KN18")
  void suchAnActorIsNotLockedForAsLongAsTheCutLasts() {
    cutAMoveShort();
    world.runForMs(120_000);

    assertThat(ask(inNorth, append())).isInstanceOf(Answer.Confirmed.class);
  }

  private void cutAMoveShort() {
    inEast.caller().call(append().withMoveHere(), _ -> {});
    assertThat(world.runUntil(() -> cluster.count(HostStats.Event.HANDOVER_STARTED) > 0, 2000))
        .isTrue();
    cluster.links().add(WEST_FROM_EAST);
  }

  private SimClient clientOfNew(String region) {
    return cluster
        .start(new RegionShape(region, 1, 1, 1, 1 << 20))
        .connect(CallerSettings.defaults());
  }

  private static Request append() {
    return SingleProbeRef.Requests.append("purse", 1, 0);
  }

  private Answer ask(SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    world.runForMs(4000);
    return answers.getLast();
  }
}
