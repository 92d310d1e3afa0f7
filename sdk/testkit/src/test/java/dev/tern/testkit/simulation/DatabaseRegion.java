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

/** A cluster of one region beside a database, which has confirmed two updates of a purse. */
final class DatabaseRegion {
  final World world = new World(1);
  final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
  final SimRegion region;
  final SimClient client;
  final SimStore.Copy late;

  DatabaseRegion(int nodes) {
    this(nodes, 2);
  }

  DatabaseRegion(int nodes, int loops) {
    region = cluster.start(new RegionShape("only", nodes, loops, 1, 1 << 20));
    region.store().makeDatabase();
    client = region.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
    confirm(1);
    world.runForMs(500);
    late = region.store().copy();
    confirm(2);
  }

  void restartOn(SimStore.Copy copy) {
    region.nodes().forEach(SimNode::losePower);
    region.store().putBack(copy);
    region.nodes().forEach(SimNode::start);
  }

  void assertStops() {
    world.runForMs(10_000);
    assertThat(look()).isInstanceOf(Answer.Refused.class);
    assertThat(region.nodes())
        .filteredOn(it -> it.process().alive())
        .allMatch(SimNode::stoppedForItsStore);
  }

  SimNode hostOfPurse() {
    int shard = ActorId.of(SingleProbeType.INSTANCE.id(), "purse").shard();
    String host = Objects.requireNonNull(client.routes().owner(shard)).host();
    return region.nodes().stream().filter(it -> it.name().equals(host)).findAny().orElseThrow();
  }

  List<SimNode> others() {
    SimNode host = hostOfPurse();
    return region.nodes().stream().filter(it -> it != host).toList();
  }

  Answer append(long tag) {
    return ask(SingleProbeRef.Requests.append("purse", tag, 0));
  }

  void confirm(long tag) {
    assertThat(append(tag)).isInstanceOf(Answer.Confirmed.class);
  }

  Answer look() {
    return ask(SingleProbeRef.Requests.look("purse"));
  }

  List<Long> log() {
    Answer answer = look();
    return Objects.requireNonNull(HistoryRecorder.sight(answer), answer::toString).log();
  }

  Answer ask(Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 4000)).isTrue();
    return answers.getFirst();
  }
}
