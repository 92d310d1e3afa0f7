package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.StoreTrust;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.Links;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "3, 2"})
  void aNodeThatIsLeftAloneConfirmsNoUpdateUntilAnotherIsBack(int nodes, int loops) {
    Only it = new Only(nodes, loops);
    List<SimNode> others = it.others();
    others.forEach(SimNode::crash);
    it.world.runForMs(10_000);

    assertThat(it.append(3)).isNotInstanceOf(Answer.Confirmed.class);
    assertThat(it.hostOfPurse().status().problem()).isEqualTo(StoreTrust.LONE);

    others.getFirst().start();
    it.world.runForMs(10_000);
    it.confirm(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void orUntilAnOperatorHasVouchedWhichOutlastsARestart(int loops) {
    Only it = new Only(3, loops);
    SimNode last = it.hostOfPurse();
    it.others().forEach(SimNode::crash);
    it.world.runForMs(10_000);
    last.vouch();
    it.world.runForMs(1000);
    it.confirm(3);
    last.losePower();
    last.start();
    it.world.runForMs(10_000);

    it.confirm(4);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "2, 1", "0, 2", "1, 2", "2, 2"})
  void aNodeThatWasDownAndStartsFirstWaitsForOneThatHoldsTheMark(int absent, int loops) {
    Only it = new Only(3, loops);
    SimNode first = it.region.nodes().get(absent);
    first.crash();
    it.world.runForMs(10_000);
    SimStore.Copy late = it.region.store().copy();
    it.confirm(3);
    it.region.nodes().forEach(SimNode::losePower);
    it.region.store().putBack(late);
    first.start();
    it.world.runForMs(10_000);

    assertThat(it.look()).isNotInstanceOf(Answer.Confirmed.class);
    it.region.nodes().forEach(SimNode::start);
    it.assertStops();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoOfThreeGoOnAfterAPowerCutThoughTheThirdNeverReturns(int gone) {
    Only it = new Only(3);
    it.region.nodes().forEach(SimNode::losePower);
    it.region.nodes().get((gone + 1) % 3).start();
    it.world.runForMs(10_000);
    it.region.nodes().get((gone + 2) % 3).start();
    it.world.runForMs(10_000);

    it.confirm(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aHostThatSleptThroughItsSuccessorsUpdateConfirmsNoOldRead(int loops) {
    Only it = new Only(3, loops);
    SimStore.Copy late = it.region.store().copy();
    List<SimNode> others = it.others();
    it.cluster.links().loseBehindCuts();
    var old = it.hostOfPurse().process();
    Links.Cut cut = (from, to) -> to == old && from.role() == old.role();
    it.cluster.links().add(cut);
    old.pause(8000);
    it.world.runForMs(5000);
    it.confirm(3);
    others.forEach(SimNode::crash);
    it.region.store().putBack(late);

    for (int i = 0; i < 40; i++) {
      assertThat(it.look()).isNotInstanceOf(Answer.Confirmed.class);
      it.world.runForMs(300);
    }
  }

  @Test
  @ExpectedToFail("S131")
  void whatTwoOfFiveConfirmedIsMissedByTheOtherThree() {
    Only it = new Only(5);
    List<SimNode> three = it.others().subList(0, 3);
    three.forEach(SimNode::crash);
    it.world.runForMs(10_000);
    SimStore.Copy late = it.region.store().copy();
    boolean confirmed = it.append(3) instanceof Answer.Confirmed;
    it.region.nodes().forEach(SimNode::losePower);
    it.region.store().putBack(late);
    three.forEach(SimNode::start);
    it.world.runForMs(10_000);

    assertThat(confirmed && it.look() instanceof Answer.Confirmed).isFalse();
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
