package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What callers in another region see, in virtual time, when one node of three fails. */
final class ForwardingTest {
  private static final int ACTORS = 60;

  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, new Wiring() {});
  private final SimRegion west = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 20));
  private final SimRegion east = cluster.start(new RegionShape("east", 1, 1, 1, 1 << 20));
  private final SimClient inWest = west.connect(CallerSettings.defaults());
  private final SimClient inEast = east.connect(CallerSettings.defaults());

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aForwardedCallFollowsItsShardAwayFromAFrozenNode(int node) {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    updateAll(inWest, 1);
    updateAll(inEast, 2);

    west.nodes().get(node).process().pause(10_000);

    updateAll(inEast, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aColdCopyAsksAgainAsSoonAsItsSequencerHasANewHost(int node) {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    for (int actor = 0; actor < ACTORS; actor++) {
      inWest.caller().call(MultiProbeRef.Requests.append("m" + actor, 1, 0), _ -> {});
    }
    world.runForMs(3000);

    west.nodes().get(node).crash();
    List<Answer> answers = new ArrayList<>();
    for (int actor = 0; actor < ACTORS; actor++) {
      inEast.caller().call(MultiProbeRef.Requests.look("m" + actor), answers::add);
    }
    world.runForMs(750);

    assertThat(answers).hasSize(ACTORS).noneMatch(Answer.Refused.class::isInstance);
  }

  @Test
  void aCallThatIsForwardedAgainToABuildWithoutItsTypeIsInDoubt() {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    updateAll(inWest, 1);
    updateAll(inEast, 2);
    cluster.deployUnchecked(new Catalog(List.of(MultiProbeType.INSTANCE)));
    for (SimNode node : west.nodes().subList(1, 3)) {
      node.crash();
      node.start();
      world.runForMs(10_000);
    }

    SimNode frozen = west.nodes().getFirst();
    frozen.process().pause(10_000);
    List<Answer> answers = new ArrayList<>();
    List<Answer> neverAtTheFrozenNode = new ArrayList<>();
    for (int actor = 0; actor < ACTORS; actor++) {
      int shard = ActorId.of(SingleProbeType.INSTANCE.id(), "a" + actor).shard();
      String host = Objects.requireNonNull(inWest.routes().owner(shard)).host();
      List<Answer> into = host.equals(frozen.name()) ? answers : neverAtTheFrozenNode;
      inEast.caller().call(SingleProbeRef.Requests.append("a" + actor, 3, 0), into::add);
    }
    world.runForMs(2000);

    assertThat(answers).isNotEmpty().hasOnlyElementsOfType(Answer.InDoubt.class);
    assertThat(neverAtTheFrozenNode)
        .hasSize(ACTORS - answers.size())
        .hasOnlyElementsOfType(Answer.Refused.class);
  }

  /** Requires that each actor is taken to this version within the time allowed for a failover. */
  private void updateAll(SimClient client, long version) {
    List<Answer> answers = new ArrayList<>();
    for (int actor = 0; actor < ACTORS; actor++) {
      client.caller().call(SingleProbeRef.Requests.append("a" + actor, version, 0), answers::add);
    }
    world.runForMs(1500);
    assertThat(answers)
        .hasSize(ACTORS)
        .allMatch(answer -> answer instanceof Answer.Confirmed it && it.version() == version);
  }
}
