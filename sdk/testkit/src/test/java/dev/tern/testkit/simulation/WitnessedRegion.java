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
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The only region of a cluster, with one actor that has had one update confirmed. */
final class WitnessedRegion {
  final World world = new World(1);
  final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
  final SimRegion only;
  final SimClient client;
  final String key;

  WitnessedRegion(int nodes, int groups, String key) {
    this.key = key;
    only = cluster.start(new RegionShape("only", nodes, 2, groups, 1 << 20));
    client = only.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
    assertThat(answer(append(1))).isInstanceOf(Answer.Confirmed.class);
    world.runForMs(2000);
    cluster.links().loseBehindCuts();
  }

  WitnessedRegion(int nodes) {
    this(nodes, 1, "purse");
  }

  List<Answer> append(long tag) {
    return send(SingleProbeRef.Requests.append(key, tag, 0));
  }

  /** Too large to be sent to a witness as it leaves, which is therefore told only its mark. */
  List<Answer> appendLarge(long tag) {
    return send(SingleProbeRef.Requests.append(key, tag, 400_000));
  }

  List<Long> log() {
    world.runForMs(4000);
    return Objects.requireNonNull(HistoryRecorder.sight(answer(look()))).log();
  }

  void cutHostFromStore() {
    SimProcess host = host().process();
    cluster.links().add((from, to) -> from == host && to.role() == SimProcess.Role.STORE);
  }

  List<Answer> look() {
    return send(SingleProbeRef.Requests.look(key));
  }

  List<Answer> send(Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    return answers;
  }

  Answer answer(List<Answer> answers) {
    assertThat(world.runUntil(() -> !answers.isEmpty(), 4000)).isTrue();
    return answers.getFirst();
  }

  SimNode host() {
    int shard = ActorId.of(SingleProbeType.INSTANCE.id(), key).shard();
    String host = Objects.requireNonNull(client.routes().owner(shard)).host();
    return only.nodes().stream().filter(it -> it.name().equals(host)).findAny().orElseThrow();
  }

  List<SimNode> others() {
    SimNode host = host();
    return only.nodes().stream().filter(it -> it != host).toList();
  }

  List<SimNode> putStoreOn(List<SimNode> nodes) {
    only.store().putOn(nodes.stream().map(SimNode::name).toList()::contains);
    return nodes;
  }

  /** Cuts the power of these and of the actor's host, and starts them with no marks. */
  void restart(List<SimNode> nodes) {
    for (SimNode node : Stream.concat(Stream.of(host()), nodes.stream()).toList()) {
      node.losePower();
      node.forgetMarks();
      node.start();
    }
  }

  /** Loses what the actor's host sends to these. */
  SimLinks.Cut mute(List<SimNode> deaf) {
    SimProcess host = host().process();
    List<SimProcess> processes = deaf.stream().map(SimNode::process).toList();
    SimLinks.Cut cut = (from, to) -> from == host && processes.contains(to);
    cluster.links().add(cut);
    return cut;
  }

  void assertStopsOn(SimStore.Copy old) {
    only.store().putBack(old);
    for (int i = 0; i < 8; i++) {
      assertThat(answer(look())).isNotInstanceOf(Answer.Confirmed.class);
      world.runForMs(500);
    }
    assertThat(only.nodes())
        .filteredOn(it -> it.process().alive())
        .allMatch(SimNode::stoppedForItsStore);
  }
}
