package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The west's store is put back to a copy that holds only the first update of a purse. */
final class StoreGoesBackTest {
  private static final String PURSE = "purse";

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SimNode west = scenario.west.nodes().getFirst();
  private final SimStore store = scenario.west.store();
  private final SimStore.Copy old;

  StoreGoesBackTest() {
    confirm(scenario.inWest, append(1));
    old = store.copy();
  }

  @Test
  void aRegionThatRestartsOnAnOldStoreStopsAndSaysWhatToDo() {
    confirm(scenario.inWest, append(2));
    restartOn(old);

    assertStopped();
    assertThat(west.status().problem())
        .contains("east saw shard", "run 'tern promote'. Only if", "tern lose");
  }

  @Test
  void anActorThatLeftAnInstantBeforeDoesNotLiveTwice() {
    scenario.inEast.caller().call(append(2).withMoveHere(), _ -> {});
    assertThat(
            scenario.world.runUntil(
                () -> scenario.cluster.count(HostStats.Event.HANDOVER_TAKEN) > 0, 2000))
        .isTrue();
    restartOn(old);

    assertStopped();
    assertThat(log(scenario.inEast)).containsExactly(1L, 2L);
  }

  @Test
  void theOtherRegionKeepsItsMarksThroughARestart() {
    confirm(scenario.inWest, append(2));
    scenario.east.nodes().forEach(SimNode::losePower);
    scenario.east.nodes().forEach(SimNode::start);
    restartOn(old);

    assertStopped();
  }

  @Test
  void theNewestCopyEndsTheStopThoughTheOldOneWasTriedTwice() {
    confirm(scenario.inWest, append(2));
    SimStore.Copy newest = store.copy();
    restartOn(old);
    restartOn(store.copy());
    assertStopped();
    restartOn(newest);

    assertThat(log(scenario.inWest)).containsExactly(1L, 2L);
    assertThat(log(scenario.inEast)).containsExactly(1L, 2L);
  }

  @Test
  void aHostThatFindsAGapUnderItsOwnCommitsStopsItsRegionWithNoOthersHelp() {
    scenario.partition();
    confirm(scenario.inWest, append(2));
    store.putBack(old);
    scenario.settled(scenario.inWest, append(3));

    assertStopped();
  }

  @Test
  void aHostThatIsGrantedAnEpochInWhichItHasWrittenStopsItsRegionWithNoOthersHelp() {
    restartOn(store.copy());
    scenario.partition();
    confirm(scenario.inWest, append(2));
    scenario.world.runForMs(5000);
    store.putBack(old);
    scenario.settled(scenario.inWest, SingleProbeRef.Requests.look(PURSE));

    assertStopped();
  }

  @Test
  void aReceiptThatAnOldStoreLacksIsNotCalledLost() {
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("lobby", 1, 0));
    SimStore.Copy before = store.copy();
    List<Answer> update =
        scenario.call(scenario.inWest, MultiProbeRef.Requests.append("lobby", 2, 0));
    scenario.world.runForMs(3000);
    assertThat(update.getLast()).isInstanceOf(Answer.Confirmed.class);
    scenario.partition();
    restartOn(before);

    assertThat(scenario.inquire(scenario.inWest, update)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aRegionThatRestartsWhileCutOffServesTentativelyAndConfirmsNothing() {
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("lobby", 1, 0));
    scenario.partition();
    restartOn(store.copy());

    List<Answer> shared =
        scenario.call(scenario.inWest, MultiProbeRef.Requests.append("lobby", 2, 0));
    assertThat(scenario.settled(scenario.inWest, append(2))).isInstanceOf(Answer.Refused.class);
    assertThat(shared).singleElement().isInstanceOf(Answer.Tentative.class);
    assertThat(west.ready()).isTrue();
    assertThat(west.status().problem()).contains("mend the links", "tern promote");

    scenario.heal();
    scenario.world.runForMs(8000);
    assertThat(shared.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(log(scenario.inWest)).containsExactly(1L);
    assertThat(west.status().problem()).isNull();
  }

  /** With four regions it goes on without one, which here is the only one that had heard. */
  @Test
  void writingPastTheMarkDoesNotHideThatTheStoreWentBack() {
    PurseRegions it = new PurseRegions(4, 1, false);
    SimRegion home = it.region(0);
    it.goBackUnknownToAllBut(it.region(1));
    for (int i = 0; i < 7; i++) {
      assertThat(it.append(home)).isInstanceOf(Answer.Confirmed.class);
    }
    it.restart(home);
    it.heal();
    it.world.runForMs(5000);

    assertThat(it.append(home)).isInstanceOf(Answer.Refused.class);
    assertThat(home.nodes()).allMatch(SimNode::stoppedForItsStore);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void aFounderThatListsAnotherRegionConfirmsOnlyIfItsStoreIsNotFromBeforeThatJoined(
      boolean joins, boolean wasLeftAlone) {
    PurseRegions it = new PurseRegions(wasLeftAlone ? 2 : 1, 1, false);
    SimRegion founder = it.region(0);
    if (wasLeftAlone) {
      SimNode leaver = it.region(1).nodes().getFirst();
      leaver.requestLeave("r0");
      assertThat(it.world.runUntil(() -> it.cluster.directory().topology().gone(2), 60_000))
          .isTrue();
      it.world.runForMs(5000);
    }
    SimNode node = founder.nodes().getFirst();
    SimStore.Copy alone = founder.store().copy();
    long aloneNanos = it.world.nanos();
    if (joins) {
      SimRegion second = it.add(1);
      assertThat(it.cluster.awaitReady(20_000)).isTrue();
      it.world.runForMs(5000);
      assertThat(it.moveTo(second)).isInstanceOf(Answer.Confirmed.class);
      it.cutOff(founder);
    }
    node.losePower();
    node.forgetMarks();
    founder.store().putBack(alone);
    it.cluster.directory().goBackTo(aloneNanos);
    node.start();
    node.expectOtherRegions();
    it.world.runForMs(10_000);

    assertThat(it.append(founder))
        .isInstanceOf(joins ? Answer.Refused.class : Answer.Confirmed.class);
  }

  /** Rule 3 of the fault model (K7): no trace is left, so this is a power cut like any other. */
  @Test
  void theOnlyRegionOfAClusterCannotKnowIfAllItsHostsRestartToo() {
    Answer read = readInAnOnlyRegionThatWentBack();
    assertThat(read).isInstanceOf(Answer.Confirmed.class);
    assertThat(Objects.requireNonNull(HistoryRecorder.sight(read)).log()).containsExactly(1L);
  }

  private Answer readInAnOnlyRegionThatWentBack() {
    World world = new World(1);
    SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
    SimRegion only = cluster.start(new RegionShape("only", 1, 1, 1, 1 << 20));
    SimClient client = only.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(10_000)).isTrue();
    Function<Request, Answer> settled =
        request -> {
          List<Answer> answers = new ArrayList<>();
          client.caller().call(request, answers::add);
          world.runForMs(15_000);
          return answers.getLast();
        };
    assertThat(settled.apply(append(1))).isInstanceOf(Answer.Confirmed.class);
    SimStore.Copy before = only.store().copy();
    assertThat(settled.apply(append(2))).isInstanceOf(Answer.Confirmed.class);

    only.nodes().forEach(SimNode::losePower);
    only.store().putBack(before);
    only.nodes().forEach(SimNode::start);
    world.runForMs(15_000);

    return settled.apply(SingleProbeRef.Requests.look(PURSE));
  }

  private void restartOn(SimStore.Copy copy) {
    west.losePower();
    store.putBack(copy);
    west.start();
    scenario.world.runForMs(15_000);
  }

  private void assertStopped() {
    assertThat(scenario.settled(scenario.inWest, SingleProbeRef.Requests.look(PURSE)))
        .isInstanceOf(Answer.Refused.class);
    assertThat(west.ready()).isFalse();
    assertThat(west.status().problem()).contains("gone back in time");
  }

  private void confirm(SimClient client, Request request) {
    assertThat(scenario.settled(client, request)).isInstanceOf(Answer.Confirmed.class);
  }

  private List<Long> log(SimClient client) {
    Answer answer = scenario.settled(client, SingleProbeRef.Requests.look(PURSE));
    return Objects.requireNonNull(HistoryRecorder.sight(answer), answer::toString).log();
  }

  private static Request append(long tag) {
    return SingleProbeRef.Requests.append(PURSE, tag, 0);
  }
}
