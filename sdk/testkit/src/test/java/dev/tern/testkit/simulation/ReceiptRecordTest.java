package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A receipt says what is on record, whatever its client's floor is. */
final class ReceiptRecordTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final World world = scenario.world;

  @BeforeEach
  void theEastHasTheSequencerAndTheWestACopy() {
    scenario.settled(scenario.inEast, append(1));
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.look("m"));
  }

  @Test
  void aLostUpdateIsRejectedThoughItsClientsFloorHasPassedIt() {
    SimClient asker = scenario.newClientInWest();
    List<Answer> applied = callAs(scenario.inWest, 1, append(2));
    world.runForMs(2000);
    cutOffStore();
    List<Answer> lost = callAs(scenario.inWest, 2, append(3));
    scenario.inWest.process().kill();
    restartWest();
    List<Answer> later = callAs(asker, 3, append(4));
    world.runForMs(2000);

    assertThat(scenario.inquire(asker, applied)).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.inquire(asker, lost)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.inquire(asker, later)).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L, 4L);
  }

  @Test
  void aBusyClientThatClosesLeavesEachReceiptItsTrueVerdictAndResult() {
    scenario.partition();
    List<Answer> first = scenario.call(scenario.inWest, append(2));
    for (int i = 0; i < 32_766; i++) {
      scenario.inWest.caller().call(MultiProbeRef.Requests.appendAndThrow("m", 0), _ -> {});
      world.runForMs(i % 200 == 0 ? 10 : 0);
    }
    world.runForMs(1000);
    cutOffStore();
    List<Answer> lost = scenario.call(scenario.inWest, append(3));
    scenario.west.nodes().getFirst().crash();
    world.runForMs(300);
    scenario.west.nodes().getFirst().start();
    world.runForMs(700);
    scenario.inWest.caller().close();
    scenario.heal();
    world.runForMs(15_000);

    SimClient asker = scenario.newClientInWest();
    assertThat(lost).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.InDoubt.class);
    assertThat(scenario.inquire(asker, lost)).isInstanceOf(Answer.Rejected.class);
    assertThat(HistoryRecorder.sight(scenario.inquire(asker, first))).isNotNull();
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }

  @Test
  void confirmationsTooScatteredForTheHeaderAreStillOnRecordAtAnHeir() {
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      Request update = i % 2 == 0 ? append(2 + i) : append(2 + i).withIfVersion(0);
      calls.add(scenario.call(scenario.inWest, update));
      world.runForMs(20);
    }
    scenario.settled(scenario.inWest, append(1000));
    scenario.settled(scenario.inWest, append(1001));
    assertAlternating(scenario.inWest, calls);

    scenario.west.nodes().getFirst().requestLeave("east");
    assertThat(world.runUntil(() -> scenario.west.is(Standing.LEFT), 60_000)).isTrue();
    world.runForMs(3000);
    assertAlternating(scenario.inEast, calls);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFreshLossIsRejectedThoughItsClientStillAwaitsAVerdictThatHasExpired(boolean forOverAWeek) {
    List<Answer> old = scenario.call(scenario.inWest, append(2));
    SimProcess client = scenario.inWest.process();
    SimLinks.Cut away = (from, to) -> from == client || to == client;
    scenario.cluster.links().add(away);
    world.runForMs(45 * 60_000);
    scenario.settled(scenario.inEast, append(3));
    scenario.settled(scenario.newClientInWest(), append(4));
    if (forOverAWeek) {
      scenario.cluster.nodes().forEach(node -> node.process().pause(8 * 86_400_000L));
      client.pause(8 * 86_400_000L);
      world.runForMs(8 * 86_400_000L + 11 * 60_000);
      scenario.settled(scenario.newClientInWest(), append(6));
    }
    scenario.cluster.links().remove(away);
    cutOffStore();
    List<Answer> fresh = scenario.call(scenario.inWest, append(5));
    restartWest();
    world.runForMs(10_000);

    assertThat(old)
        .hasExactlyElementsOfTypes(
            Answer.Tentative.class, forOverAWeek ? Answer.InDoubt.class : Answer.Confirmed.class);
    assertThat(fresh).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Rejected.class);
    assertThat(scenario.inquire(scenario.inWest, old))
        .isInstanceOf(forOverAWeek ? Answer.Invalid.class : Answer.Confirmed.class);
  }

  @Test
  void anUpdateLostJustAfterALullIsRejectedThoughTheClockWasSavedWithoutIt() {
    world.runForMs(25 * 60_000);
    scenario.west.store().slowDown(400);
    List<Answer> lost = new ArrayList<>();
    scenario.inWest.caller().callOnce(append(3), false, _ -> {});
    world.runForMs(100);
    cutOffStore();
    scenario.inWest.caller().call(append(2), lost::add);
    assertThat(world.runUntil(() -> !lost.isEmpty(), 1400)).isTrue();
    scenario.west.store().slowDown(-400);
    restartWest();
    world.runForMs(5000);

    assertThat(lost).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Rejected.class);
    assertThat(scenario.inquire(scenario.inWest, lost)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void aKeyThatWasAppliedJustBeforeALullIsNotCalledLostOnceItHasExpired() {
    Request keyed = append(2).withIdempotencyKey("k");
    world.runForMs(2 * 60_000);
    cutOffStore();
    List<Answer> first = scenario.call(scenario.inWest, keyed);
    scenario.inWest.process().kill();
    // The next epoch's clock starts from before the receipt's time.
    restartWest();
    // The east has the only note of the key, which would have its repeat rejected.
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    world.runForMs(5000);
    SimClient again = scenario.newClientInWest();
    assertThat(scenario.settled(again, keyed)).isInstanceOf(Answer.Confirmed.class);

    for (int minutes = 0; minutes < 60; minutes += 5) {
      world.runForMs(5 * 60_000);
      assertThat(scenario.inquire(again, first))
          .isInstanceOfAny(Answer.Confirmed.class, Answer.Invalid.class);
    }
  }

  /** No sequencer is asked about this one, so the receipt's age alone decides. */
  @Test
  void norIsANumberedUpdateThatOneEpochLostAndTheNextApplied() {
    SimClient again = scenario.newClientInWest();
    world.runForMs(2 * 60_000);
    cutOffStore();
    List<Answer> first = callAs(scenario.inWest, 1, append(2));
    scenario.inWest.process().kill();
    restartWest();
    List<Answer> repeat = callAs(again, 1, append(2));
    world.runForMs(2000);
    assertThat(repeat.getLast()).isInstanceOf(Answer.Confirmed.class);
    again.caller().close();
    SimClient asker = scenario.newClientInWest();
    world.runForMs(45 * 60_000);
    // Accounts expire only when their copy is saved.
    scenario.settled(asker, append(3));

    assertThat(scenario.inquire(asker, first)).isInstanceOf(Answer.Confirmed.class);
  }

  private void assertAlternating(SimClient asker, List<List<Answer>> calls) {
    for (int i = 0; i < calls.size(); i += 7) {
      assertThat(scenario.inquire(asker, calls.get(i)))
          .isInstanceOf(i % 2 == 0 ? Answer.Confirmed.class : Answer.Rejected.class);
    }
  }

  /** Calls as one and the same client, whose floor is the call's own number. */
  private List<Answer> callAs(SimClient through, long number, Request request) {
    List<Answer> answers = new ArrayList<>();
    through.caller().call(request, CallId.numbered(7, number), number, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 2000);
    return answers;
  }

  private void cutOffStore() {
    SimProcess doomed = scenario.west.nodes().getFirst().process();
    scenario
        .cluster
        .links()
        .add((from, to) -> from == doomed && to.role() == SimProcess.Role.STORE);
  }

  private void restartWest() {
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.nodes().forEach(SimNode::start);
    world.runForMs(5000);
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("m", tag, 0);
  }
}
