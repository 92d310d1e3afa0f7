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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The database of a cluster's only region loses its last update, and hosts die with it. */
final class DatabaseGoesBackTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 7})
  void anUpdateThatWasConfirmedAsItsHostDiedIsMissed(int nodes) {
    Only it = new Only(nodes);
    it.hostOfPurse().losePower();
    it.region.store().putBack(it.late);

    it.assertStops();
  }

  @Test
  void aHostThatStartsAgainDoesNotOutvoteTheOneThatHoldsTheMark() {
    Only it = new Only(3);
    SimNode host = it.hostOfPurse();
    List<SimNode> others = it.region.nodes().stream().filter(node -> node != host).toList();
    it.world.runForMs(500);
    SimStore.Copy late = it.region.store().copy();
    it.cluster.links().loseBehindCuts();
    var old = host.process();
    it.cluster.links().add((from, to) -> from == old && to == others.getFirst().process());
    it.confirm(3);
    others.getLast().process().pause(600);
    host.crash();
    it.region.store().putBack(late);
    host.start();

    for (int i = 0; i < 10; i++) {
      assertThat(it.look()).isNotInstanceOf(Answer.Confirmed.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2, 1", "3, 2", "20, 1"})
  void nodesThatAllLosePowerWithItNoticeByTheirOwnDisks(int nodes, int loops) {
    Only it = new Only(nodes, loops);
    it.restartOn(it.late);

    it.assertStops();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soDoTheOthersIfOneOfThreeLosesItsDiskToo(int emptied) {
    Only it = new Only(3, 1);
    SimStore.Copy late = it.region.store().copy();
    SimNode host = it.hostOfPurse();
    SimNode other = it.region.nodes().stream().filter(node -> node != host).findAny().orElseThrow();
    other.process().pause(600);
    it.confirm(3);
    it.region.nodes().forEach(SimNode::losePower);
    it.region.nodes().get(emptied).forgetMarks();
    it.restartOn(late);

    it.assertStops();
  }

  @Test
  void anUpdateThatOnlyItsHostsSuccessorHasShownIsMissedToo() {
    Only it = new Only(3);
    SimStore.Copy late = it.region.store().copy();
    SimNode host = it.hostOfPurse();
    it.cluster.links().loseBehindCuts();
    var old = host.process();
    it.cluster.links().add((from, to) -> from == old && to.role() == old.role());
    it.client.caller().call(SingleProbeRef.Requests.append("purse", 3, 0), _ -> {});
    it.world.runForMs(20);
    host.crash();
    assertThat(it.log()).containsExactly(1L, 2L, 3L);
    it.restartOn(late);

    it.assertStops();
  }

  @Test
  void theRegionServesAgainOnTheNewestDatabase() {
    Only it = new Only(3);
    SimStore.Copy newest = it.region.store().copy();
    it.restartOn(it.late);
    it.assertStops();
    it.restartOn(newest);
    it.world.runForMs(10_000);

    assertThat(it.log()).containsExactly(1L, 2L);
  }

  @Test
  void orOnTheOldOneOnceAnOperatorHasDeletedTheMarks() {
    Only it = new Only(3);
    it.restartOn(it.late);
    it.assertStops();
    it.region.nodes().forEach(SimNode::crash);
    it.region.nodes().forEach(SimNode::forgetMarks);
    it.restartOn(it.late);
    it.world.runForMs(10_000);

    assertThat(it.log()).containsExactly(1L);
  }

  @Test
  void aWitnessThatIsPausedDelaysNoUpdate() {
    Only it = new Only(3);
    SimNode host = it.hostOfPurse();
    SimNode other = it.region.nodes().stream().filter(node -> node != host).findAny().orElseThrow();
    other.process().pause(600);
    long startMs = it.world.millis();
    it.confirm(3);

    assertThat(it.world.millis() - startMs).isLessThan(50);
  }

  private static final class Only {
    final World world = new World(1);
    final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
    final SimRegion region;
    final SimClient client;
    final SimStore.Copy late;

    Only(int nodes) {
      this(nodes, 2);
    }

    Only(int nodes, int loops) {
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
      assertThat(look()).isNotInstanceOf(Answer.Confirmed.class);
      assertThat(region.nodes())
          .filteredOn(it -> it.process().alive())
          .allMatch(SimNode::stoppedForItsStore);
    }

    SimNode hostOfPurse() {
      int shard = ActorId.of(SingleProbeType.INSTANCE.id(), "purse").shard();
      String host = Objects.requireNonNull(client.routes().owner(shard)).host();
      return region.nodes().stream().filter(it -> it.name().equals(host)).findAny().orElseThrow();
    }

    void confirm(long tag) {
      assertThat(ask(SingleProbeRef.Requests.append("purse", tag, 0)))
          .isInstanceOf(Answer.Confirmed.class);
    }

    Answer look() {
      return ask(SingleProbeRef.Requests.look("purse"));
    }

    List<Long> log() {
      Answer answer = look();
      return Objects.requireNonNull(Recorder.sight(answer), answer::toString).log();
    }

    private Answer ask(Request request) {
      List<Answer> answers = new ArrayList<>();
      client.caller().call(request, answers::add);
      assertThat(world.runUntil(() -> !answers.isEmpty(), 4000)).isTrue();
      return answers.getFirst();
    }
  }
}
