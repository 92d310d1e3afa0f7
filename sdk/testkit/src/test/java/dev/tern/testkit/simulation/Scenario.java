package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.Limits;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Two regions of one node each, a client in each, and only the faults that a test deals by hand.
 */
final class Scenario {
  final World world;
  final SimCluster cluster;
  final SimRegion west;
  final SimRegion east;
  final SimClient inWest;
  final SimClient inEast;
  private final SimLinks.Cut partition = (from, to) -> !from.region().equals(to.region());

  Scenario(Wiring wiring) {
    this(wiring, 1);
  }

  Scenario(Wiring wiring, long seed) {
    world = new World(seed);
    cluster = new SimCluster(world, Simulation.PROBES, wiring);
    west = cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20));
    east = cluster.start(new RegionShape("east", 1, 1, 1, 1 << 20));
    inWest = west.connect(CallerSettings.defaults());
    inEast = east.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
  }

  /** Runs until the first answer, and returns the list that holds it and will get any verdict. */
  List<Answer> call(SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 2000);
    return answers;
  }

  /** The result of a call that must be confirmed. */
  Object confirmed(SimClient client, Request request) {
    Answer answer = call(client, request).getFirst();
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return ((TypedMethod<?>) request.method())
        .decode(Objects.requireNonNull(((Answer.Confirmed) answer).result()));
  }

  /** A call's last answer, once there has been time for its verdict. */
  Answer settled(SimClient client, Request request) {
    List<Answer> answers = call(client, request);
    world.runForMs(2000);
    return answers.getLast();
  }

  /** The confirmed order of a multi-instance probe, as the east reads it. */
  List<Long> latestLog(String key) {
    Answer latest = settled(inEast, MultiProbeRef.Requests.look(key).withView(View.LATEST));
    return Objects.requireNonNull(HistoryRecorder.sight(latest)).log();
  }

  /** Asks after the receipt in the first of a call's answers. */
  Answer inquire(SimClient client, List<Answer> ofCall) {
    String receipt =
        Objects.requireNonNull(((Answer.Tentative) ofCall.getFirst()).receipt()).token();
    List<Answer> answers = new ArrayList<>();
    client.caller().inquire(receipt, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 2000);
    assertThat(answers).hasSize(1);
    return answers.getFirst();
  }

  SimClient newClientInWest() {
    SimClient client = west.connect(CallerSettings.defaults());
    world.runForMs(1000);
    return client;
  }

  /** Crashes every node, and starts it again with another build, whatever that lacks. */
  void deploy(Catalog build) {
    cluster.deployUnchecked(build);
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
  }

  /**
   * Crashes the west, and takes the marks off its tasks. They then stay as they are until they are
   * retried, as do those that began under disk format 5.
   */
  void crashWestAndUnmarkTasks() {
    west.nodes().forEach(SimNode::crash);
    world.runForMs(100);
    forEachTaskMark(west, west.store()::remove);
  }

  /** How many tasks are marked as unfinished, in all stores. */
  int taskMarks() {
    int[] count = {0};
    cluster.regions().forEach(region -> forEachTaskMark(region, (_, _) -> count[0]++));
    return count[0];
  }

  private static void forEachTaskMark(SimRegion region, BiConsumer<Integer, byte[]> action) {
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      for (byte[] key : region.store().keys(shard, StoreKeys.outboxes())) {
        byte[] entry = region.store().peek(shard, key).orElseThrow();
        boolean ofHome =
            StoreKeys.ofHome(key) && entry.length > 0 && new Input(entry).readInt() == 0;
        if (ofHome || StoreKeys.isMarkOfTaskAtCopy(key)) {
          action.accept(shard, key);
        }
      }
    }
  }

  /** Restarts the east with copies that keep all in their headers, as when their pages are full. */
  void restartEastWithoutPages() {
    cluster.useThresholds(HostThresholds.DEFAULTS.withOffloadedUpdates(1 << 30));
    east.nodes().forEach(SimNode::crash);
    east.nodes().forEach(SimNode::start);
    world.runForMs(5000);
  }

  void partition() {
    cluster.links().add(partition);
  }

  void heal() {
    cluster.links().remove(partition);
  }
}
