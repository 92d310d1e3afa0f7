package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While one region is down, the faults of another that are no restart must not make it wait. */
@ParameterizedClass(name = "database: {0}")
@ValueSource(booleans = {false, true})
final class AbsentRegionTest {
  @Parameter boolean database;

  @Test
  void aNodeRestarts() {
    West it = new West(3);
    it.nodes().getFirst().crash();
    it.nodes().getFirst().start();

    it.assertConfirms();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 7})
  void everyNodeRestartsAsSoonAsTheOneBeforeIsReady(int nodes) {
    assumeFalse(
        database && nodes == 2, "a node that is left alone beside a database confirms nothing");
    West it = new West(nodes);
    for (SimNode node : it.nodes()) {
      node.stop();
      assertThat(it.world.runUntil(() -> !node.process().alive(), 10_000)).isTrue();
      node.start();
      assertThat(it.world.runUntil(node::ready, 10_000)).isTrue();
    }

    it.assertConfirms();
  }

  @Test
  void twoNodesRestartSlowlyInTurn() {
    West it = new West(2);
    it.restartInTurn((_, _) -> false);

    it.assertConfirmsNow();
  }

  /** As when the two also keep the store, which then has no majority. */
  @Test
  void andTheStoreIsAwayWithEach() {
    assumeFalse(database, "the nodes do not keep a database");
    West it = new West(2);
    SimProcess store = it.region.store().process();
    it.restartInTurn((from, to) -> from == store || to == store);

    it.assertConfirmsNow();
  }

  @Test
  void theStoreIsAway() {
    West it = new West(3);
    SimProcess store = it.region.store().process();
    it.cutFor(10_000, (from, to) -> from == store || to == store);

    it.assertConfirms();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nodesArePaused(int paused) {
    West it = new West(3);
    it.nodes().subList(0, paused).forEach(node -> node.process().pause(10_000));
    it.world.runForMs(10_000);

    it.assertConfirms();
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 10_000})
  void theRegionsOwnNetworkFails(int forMs) {
    West it = new West(3);
    it.cutFor(forMs, (from, to) -> from != to && to.region().equals("west"));

    it.assertConfirms();
  }

  @Test
  void aZoneLosesPower() {
    West it = new West(9);
    for (int zone = 0; zone < 3; zone++) {
      List<SimNode> nodes = Stream.of(zone, zone + 3, zone + 6).map(it.nodes()::get).toList();
      nodes.forEach(SimNode::losePower);
      it.world.runForMs(3000);
      it.assertConfirmsNow();
      nodes.forEach(SimNode::start);
      it.world.runForMs(3000);
    }
  }

  private final class West {
    final World world;
    final SimCluster cluster;
    final SimRegion region;
    final SimClient client;
    final List<String> keys;
    long tag;

    West(int nodes) {
      world = new World(1);
      cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
      region = cluster.start(new RegionShape("west", nodes, 2, 1, 1 << 20));
      if (database) {
        region.store().makeDatabase();
      }
      SimRegion east = cluster.start(new RegionShape("east", 1, 1, 1, 1 << 20));
      client = region.connect(CallerSettings.defaults());
      cluster.links().loseBehindCuts();
      assertThat(cluster.awaitReady(20_000)).isTrue();
      world.runForMs(3000);
      keys = Stream.generate(client.caller()::mintKey).limit(30).toList();
      east.nodes().forEach(SimNode::losePower);
      world.runForMs(2000);
    }

    List<SimNode> nodes() {
      return region.nodes();
    }

    void cutFor(long ms, SimLinks.Cut cut) {
      cluster.links().add(cut);
      world.runForMs(ms);
      cluster.links().remove(cut);
    }

    void restartInTurn(SimLinks.Cut whileDown) {
      for (SimNode node : nodes()) {
        node.stop();
        assertThat(world.runUntil(() -> !node.process().alive(), 10_000)).isTrue();
        cutFor(6000, whileDown);
        node.start();
        world.runForMs(5000);
      }
    }

    /** A shard that stays open asks nobody, so some are made to move. */
    void assertConfirms() {
      world.runForMs(5000);
      nodes().getLast().crash();
      world.runForMs(4000);
      assertConfirmsNow();
    }

    void assertConfirmsNow() {
      List<Answer> answers = new ArrayList<>();
      for (String key : keys) {
        Request append = SingleProbeRef.Requests.append(key, ++tag, 0);
        client.caller().call(append, answers::add);
      }
      assertThat(world.runUntil(() -> answers.size() == keys.size(), 3000)).isTrue();
      assertThat(answers).hasOnlyElementsOfType(Answer.Confirmed.class);
    }
  }
}
