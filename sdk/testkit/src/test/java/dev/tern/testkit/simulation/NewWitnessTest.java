package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Those who hold the mark of a move die one by one, and hosts that never had it are left. */
@ParameterizedClass(name = "database: {0}")
@ValueSource(booleans = {false, true})
final class NewWitnessTest {
  private static final int SHARD = ActorId.of(SingleProbeType.INSTANCE.id(), "purse").shard();

  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);

  @Parameter boolean database;

  @Test
  void hostsThatTakeTheWitnessesPlacesDoNotVouchForWhatThoseKnew() {
    SimRegion west = start();
    List<SimNode> witnesses = witnessesOf(west);
    // A new coordinator would drop them all at once, so one that is no witness is made to take
    // over.
    witnesses.forEach(SimNode::crash);
    world.runForMs(5000);
    witnesses.forEach(SimNode::start);
    SimStore.Copy old = moveThePurseEast(west);
    SimNode giver = hostOfPurse(west);
    cutOff(west);
    witnesses.subList(0, 2).forEach(SimNode::crash);
    witnesses.forEach(SimNode::losePower);
    giver.losePower();
    west.store().putBack(old);

    assertThat(appendIn(west, 3)).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aLargeRegionThatIsCutOffBearsTheLossOfOneWitnessAfterAnother() {
    SimRegion west = start();
    assertThat(appendIn(west, 1)).isInstanceOf(Answer.Confirmed.class);
    // It joins now, since all of the region's seeds may be among the lost.
    SimClient client = west.connect(CallerSettings.defaults());
    cutOff(west);
    for (SimNode witness : witnessesOf(west)) {
      witness.losePower();
      world.runForMs(3000);
    }
    hostOfPurse(west).losePower();
    world.runForMs(10_000);

    assertThat(ask(client, append(2))).isInstanceOf(Answer.Confirmed.class);
  }

  /** Of 13 nodes: the first of each zone by name, and the second of two. */
  private static List<SimNode> witnessesOf(SimRegion west) {
    Set<String> names = Set.of("west-1", "west-10", "west-11", "west-12", "west-2");
    return west.nodes().stream().filter(it -> names.contains(it.name())).toList();
  }

  private SimRegion start() {
    SimRegion west = cluster.start(new RegionShape("west", 13, 1, 1, 1 << 20));
    if (database) {
      west.store().makeDatabase();
    }
    cluster.start(new RegionShape("east", 1, 1, 1, 1 << 20));
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(10_000);
    return west;
  }

  /** Returns the west's store as it was just before. */
  private SimStore.Copy moveThePurseEast(SimRegion west) {
    assertThat(appendIn(west, 1)).isInstanceOf(Answer.Confirmed.class);
    SimStore.Copy old = west.store().copy();
    assertThat(ask(cluster.regions().getLast(), append(2).withMoveHere()))
        .isInstanceOf(Answer.Confirmed.class);
    return old;
  }

  private void cutOff(SimRegion region) {
    cluster
        .links()
        .add(
            (from, to) -> from.region().equals(region.name()) != to.region().equals(region.name()));
  }

  private SimNode hostOfPurse(SimRegion region) {
    String host = Objects.requireNonNull(region.clients().getFirst().routes().owner(SHARD)).host();
    return region.nodes().stream().filter(it -> it.name().equals(host)).findAny().orElseThrow();
  }

  private Answer appendIn(SimRegion region, long tag) {
    world.runForMs(10_000);
    return ask(region, append(tag));
  }

  /** By a new client, which knows of no assignment that the store has lost. */
  private Answer ask(SimRegion region, Request request) {
    return ask(region.connect(CallerSettings.defaults()), request);
  }

  private Answer ask(SimClient client, Request request) {
    world.runForMs(5000);
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 4000)).isTrue();
    return answers.getFirst();
  }

  private static Request append(long tag) {
    return SingleProbeRef.Requests.append("purse", tag, 0);
  }
}
