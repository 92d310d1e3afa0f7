package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An attempt is held on its way until its outcome has been forgotten, and then arrives. */
final class HeldAttemptTest {
  private static final long MINUTE_MS = 60_000;
  private static final long HOUR_MS = 60 * MINUTE_MS;

  enum Kind {
    SINGLE,
    MULTI,
    TASK
  }

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private long clockErrorMs;
  private boolean leapToldLate;

  /** The clock is a second guard, and must not hide a fault in what the shards save. */
  @AfterEach
  void onlyALeapThatWasToldLateNeedsTheClock() {
    if (!leapToldLate) {
      assertThat(scenario.cluster.count(HostStats.Event.CALL_OLD_BY_CLOCK)).isZero();
    }
  }

  static Stream<Arguments> calls() {
    return Stream.of(Kind.values())
        .flatMap(kind -> Stream.of(true, false).map(keyed -> Arguments.of(kind, keyed)));
  }

  @ParameterizedTest
  @MethodSource("calls")
  void itIsNotAppliedAgain(Kind kind, boolean keyed) {
    CallMessage.Call held = make(scenario.inWest, first(kind, keyed));
    forget(kind);

    deliver(scenario.inWest, held);

    assertThat(log(kind)).containsExactly(1L, 9L);
    assertThat(scenario.cluster.count(HostStats.Event.CALL_TOO_OLD)).isPositive();
  }

  @ParameterizedTest
  @MethodSource("calls")
  void norAfterARestartWithTheClockSetBack(Kind kind, boolean keyed) {
    CallMessage.Call held = make(scenario.inWest, first(kind, keyed));
    forget(kind);
    scenario.cluster.nodes().forEach(node -> node.setClockErrorMs(-55 * MINUTE_MS));
    scenario.deploy(Simulation.PROBES);

    deliver(scenario.inWest, held);

    assertThat(log(kind)).containsExactly(1L, 9L);
  }

  /** These hosts have room in an actor's header for two clients, and keep the others apart. */
  @ParameterizedTest
  @ValueSource(ints = {21, 55})
  void norIfTheHeaderHadNoRoomForItsClient(int afterMinutes) {
    scenario.settled(
        scenario.newClientInWest(), append(Kind.SINGLE, 7).withIdempotencyKey("sweeps"));
    scenario.world.runForMs(5 * MINUTE_MS);
    List<SimClient> regulars = List.of(scenario.newClientInWest(), scenario.newClientInWest());
    Runnable keepBusy =
        () -> regulars.forEach(it -> scenario.settled(it, append(Kind.SINGLE, 0).withIfVersion(0)));
    keepBusy.run();
    CallMessage.Call held = make(scenario.inWest, append(Kind.SINGLE, 1));
    for (int minutes = 0; minutes < afterMinutes; minutes++) {
      scenario.world.runForMs(MINUTE_MS);
      keepBusy.run();
    }

    deliver(scenario.inWest, held);

    assertThat(scenario.cluster.count(HostStats.Event.CLIENT_ANNEXED)).isPositive();
    assertThat(log(Kind.SINGLE)).containsExactly(7L, 1L);
  }

  /** The journal has the call's date, and the copy's header has never been saved with it. */
  @Test
  void norIfItsCopyRestartedBeforeTheVerdict() {
    scenario.settled(scenario.inEast, append(Kind.MULTI, 0));
    scenario.settled(scenario.inWest, look(Kind.MULTI));
    scenario.partition();
    SimClient passing = scenario.newClientInWest();
    CallMessage.Call held = make(passing, append(Kind.MULTI, 1));
    passing.process().kill();
    scenario.heal();
    scenario.deploy(Simulation.PROBES);
    forget(Kind.MULTI);

    deliver(scenario.inWest, held);

    assertThat(log(Kind.MULTI)).containsExactly(0L, 1L, 9L);
  }

  /** At 21 minutes the outcome has expired, and no sweep has met it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 21, 45})
  void norAfterItsActorHasMoved(int afterMinutes) {
    scenario.settled(scenario.inWest, append(Kind.SINGLE, 0).withIdempotencyKey("sweeps"));
    scenario.world.runForMs(5 * MINUTE_MS);
    Request keyed = datedNow(first(Kind.SINGLE, true));
    scenario.settled(scenario.inWest, keyed);
    scenario.world.runForMs(afterMinutes * MINUTE_MS);
    scenario.settled(scenario.inEast, append(Kind.SINGLE, 9).withMoveHere());
    scenario.world.runForMs(afterMinutes == 1 ? 40 * MINUTE_MS : 0);

    assertThat(scenario.settled(scenario.inEast, keyed)).isEqualTo(CallDates.TOO_OLD);
    assertThat(log(Kind.SINGLE)).containsExactly(0L, 1L, 9L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norAtTheHeirOfItsRegion(boolean multi) {
    Kind kind = multi ? Kind.MULTI : Kind.SINGLE;
    Request keyed = datedNow(first(kind, true));
    scenario.settled(scenario.inWest, keyed);
    forget(kind);
    scenario.west.nodes().getFirst().requestLeave("east");
    assertThat(scenario.world.runUntil(() -> scenario.west.is(Standing.LEFT), 60_000)).isTrue();
    scenario.west.nodes().forEach(SimNode::crash);

    assertThat(scenario.settled(scenario.inEast, keyed)).isEqualTo(CallDates.TOO_OLD);
    assertThat(log(kind)).containsExactly(1L, 9L);
  }

  /** It must take the update (promise 5), and has never heard of its key. */
  @Test
  void norThroughTheOnlyHostOfARegionThatIsCutOff() {
    Request keyed = datedNow(first(Kind.MULTI, true));
    scenario.settled(scenario.inEast, keyed);
    scenario.world.runForMs(55 * MINUTE_MS);
    scenario.partition();

    List<Answer> answers = scenario.call(scenario.inWest, keyed);
    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.InDoubt.class);
    assertThat(log(Kind.MULTI)).containsExactly(1L);
  }

  /** The repeat is made while the key still names its call, and only that is held. */
  @Test
  void norIsARepeatThatBearsALaterDate() {
    Request keyed = first(Kind.SINGLE, true);
    scenario.settled(scenario.inWest, keyed);
    scenario.world.runForMs(15 * MINUTE_MS - 3000);
    CallMessage.Call held = make(scenario.inEast, keyed);
    forget(Kind.SINGLE);

    deliver(scenario.inEast, held);

    assertThat(log(Kind.SINGLE)).containsExactly(1L, 9L);
  }

  /** What else happens around a leap of the region's time. */
  enum Leap {
    STAYS,
    COMES_IN_STEPS,
    FOLLOWS_A_STEP_BACK,
    COMES_WHILE_ALL_NODES_ARE_DOWN,
    IS_UNDONE,
    IS_UNDONE_WHILE_ALL_NODES_ARE_DOWN
  }

  static Stream<Arguments> leaps() {
    return Stream.of(Kind.values())
        .flatMap(kind -> Stream.of(Leap.values()).map(leap -> Arguments.of(kind, leap)));
  }

  @ParameterizedTest
  @MethodSource("leaps")
  void norIsARepeatThatWasDatedAfterALeap(Kind kind, Leap leap) {
    Request keyed = first(kind, true);
    scenario.settled(scenario.inWest, keyed);
    switch (leap) {
      case COMES_IN_STEPS -> {
        for (int step = 1; step <= 10; step++) {
          setAllClocks(step * 5L * MINUTE_MS);
        }
      }
      case FOLLOWS_A_STEP_BACK -> setAllClocks(-HOUR_MS);
      case COMES_WHILE_ALL_NODES_ARE_DOWN -> restartAll(50 * MINUTE_MS);
      default -> {}
    }
    setAllClocks(50 * MINUTE_MS);
    CallMessage.Call held = make(scenario.newClientInWest(), keyed);
    switch (leap) {
      case IS_UNDONE -> setAllClocks(0);
      case IS_UNDONE_WHILE_ALL_NODES_ARE_DOWN -> restartAll(0);
      default -> {}
    }
    forget(kind);

    deliver(scenario.inWest, held);
    scenario.world.runForMs(HOUR_MS);
    deliver(scenario.inWest, held);

    assertThat(log(kind)).containsExactly(1L, 9L);
    assertThat(scenario.cluster.count(HostStats.Event.CALL_TOO_OLD)).isPositive();
  }

  /** A later key is forgotten while the first must still be kept. */
  @ParameterizedTest
  @ValueSource(ints = {1, 45})
  void norIfTheLeapWasUndoneAndTheActorHasMoved(int afterMinutes) {
    Request keyed = first(Kind.SINGLE, true);
    scenario.settled(scenario.inWest, keyed);
    setAllClocks(90 * MINUTE_MS);
    Request held = datedNow(keyed);
    setAllClocks(0);
    scenario.world.runForMs(2 * MINUTE_MS);
    scenario.settled(scenario.inWest, append(Kind.SINGLE, 2).withIdempotencyKey("later"));
    scenario.deploy(Simulation.PROBES);
    scenario.world.runForMs(afterMinutes * MINUTE_MS);
    scenario.settled(scenario.inEast, append(Kind.SINGLE, 9).withMoveHere());
    scenario.world.runForMs(40 * MINUTE_MS);

    scenario.settled(scenario.inEast, held);

    assertThat(log(Kind.SINGLE)).containsExactly(1L, 2L, 9L);
  }

  /** The actor's region has forgotten the first call by the time that it hears of the leap. */
  @Test
  void norIfTheLeapWasInARegionThatWasCutOff() {
    leapToldLate = true;
    Request keyed = first(Kind.SINGLE, true);
    scenario.settled(scenario.inWest, keyed);
    scenario.partition();
    scenario.east.nodes().forEach(node -> node.process().stepWallClock(40 * MINUTE_MS));
    scenario.world.runForMs(5 * MINUTE_MS);
    Request held = keyed.withBornMs(scenario.inEast.dateMs());
    scenario.world.runForMs(35 * MINUTE_MS);
    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(scenario.settled(scenario.inEast, held)).isEqualTo(CallDates.TOO_OLD);
    assertThat(log(Kind.SINGLE)).containsExactly(1L);
  }

  /** If the leap came while its nodes were down, not one of them has ever seen it. */
  @ParameterizedTest
  @CsvSource({"SINGLE, false", "MULTI, true", "TASK, true"})
  void norIfAllNodesOfThatRegionThenRestart(Kind kind, boolean leapsWhileDown) {
    leapToldLate = true;
    CallMessage.Call held = repeatInEastWhileCutOffAndAhead(kind, leapsWhileDown);
    restartEast(40 * MINUTE_MS);
    scenario.world.runForMs(HOUR_MS);
    scenario.heal();
    forget(kind);

    deliver(scenario.inEast, held);

    assertThat(log(kind)).containsExactly(1L, 9L);
  }

  /** The repeat's date is not yet old when it arrives, and only the east's shards know why. */
  @ParameterizedTest
  @CsvSource({"SINGLE, true", "MULTI, false", "TASK, false"})
  void norIfTheyRestartWithRightClocks(Kind kind, boolean leapsWhileDown) {
    CallMessage.Call held = repeatInEastWhileCutOffAndAhead(kind, leapsWhileDown);
    restartEast(0);
    scenario.heal();
    scenario.world.runForMs(22 * MINUTE_MS);
    scenario.settled(scenario.newClientInWest(), append(kind, 9));

    for (int minutes = 0; minutes < 30; minutes++) {
      deliver(scenario.inEast, held);
      scenario.world.runForMs(MINUTE_MS);
    }

    assertThat(log(kind)).containsExactly(1L, 9L);
  }

  /** Its date has become a current one, and nothing else tells it from a new call. */
  @Test
  void butItIsANewCallIfTheLeapIsToldOnlyOnceTheOutcomeHasGone() {
    leapToldLate = true;
    CallMessage.Call held = repeatInEastWhileCutOffAndAhead(Kind.SINGLE, false);
    restartEast(0);
    scenario.world.runForMs(35 * MINUTE_MS);
    scenario.heal();
    scenario.world.runForMs(MINUTE_MS);

    deliver(scenario.inEast, held);
    deliver(scenario.inEast, held);

    assertThat(log(Kind.SINGLE)).containsExactly(1L, 1L);
  }

  /** A node dates such a request as it arrives. */
  @Test
  void soIsALateHttpRequestThatBearsNoDate() {
    Request undated = first(Kind.SINGLE, true);
    scenario.settled(scenario.inWest, undated);
    forget(Kind.SINGLE);

    scenario.settled(scenario.inWest, undated);
    scenario.settled(scenario.inWest, undated);

    assertThat(log(Kind.SINGLE)).containsExactly(1L, 9L, 1L);
  }

  /** As an HTTP caller with a right clock dates its calls. */
  @Test
  void aLeapThatWasSoonUndoneTurnsNoRightDateAway() {
    scenario.settled(scenario.inWest, first(Kind.SINGLE, true));
    setAllClocks(200 * HOUR_MS);
    setAllClocks(0);
    scenario.world.runForMs(HOUR_MS);
    long trueMs = scenario.inWest.process().newLoop().wallMs();

    assertThat(scenario.settled(scenario.inWest, append(Kind.SINGLE, 2).withBornMs(trueMs)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  /** The node has yet to find the actor, and then waits for its store. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norOneThatANodeHadAdmittedBeforeItWasSuspended(boolean bringsActor) {
    Request keyed = datedNow(first(Kind.SINGLE, true));
    scenario.settled(scenario.inEast, keyed);
    scenario.world.runForMs(40 * MINUTE_MS);
    SimProcess node = scenario.west.nodes().getFirst().process();
    SimLinks.Cut stall = (from, to) -> from == node && to.role() == SimProcess.Role.STORE;
    scenario.cluster.links().add(stall);
    scenario.inWest.caller().callOnce(bringsActor ? keyed.withMoveHere() : keyed, false, _ -> {});
    scenario.world.runForMs(50);

    node.stepWallClock(40 * MINUTE_MS);
    scenario.cluster.links().remove(stall);
    scenario.world.runForMs(5000);

    assertThat(log(Kind.SINGLE)).containsExactly(1L);
  }

  /** The sequencer's shard goes on forgetting other things meanwhile. */
  @Test
  void anUpdateThatWaitedInAJournalForAnHourIsNotTakenForAHeldOne() {
    scenario.settled(scenario.inWest, append(Kind.MULTI, 0));
    scenario.settled(scenario.inEast, look(Kind.MULTI));
    scenario.partition();
    List<Answer> answers = scenario.call(scenario.inEast, first(Kind.MULTI, true));
    scenario.world.runForMs(MINUTE_MS);
    scenario.settled(scenario.newClientInWest(), append(Kind.MULTI, 2));
    scenario.world.runForMs(HOUR_MS);
    scenario.settled(scenario.inWest, append(Kind.MULTI, 3));

    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * MINUTE_MS, HOUR_MS})
  void clocksThatWereDaysAheadBlockNoNewCall(long wrongForMs) {
    stepAllClocks(200 * HOUR_MS);
    scenario.world.runForMs(90_000);
    CallMessage.Call held = make(scenario.inWest, first(Kind.SINGLE, true));
    scenario.world.runForMs(wrongForMs);
    stepAllClocks(-200 * HOUR_MS);

    for (long tag = 2; tag <= 6; tag++) {
      Request next = append(Kind.SINGLE, tag).withIdempotencyKey("call " + tag);
      scenario.world.runForMs(25 * MINUTE_MS);
      assertThat(scenario.settled(scenario.inEast, next)).isInstanceOf(Answer.Confirmed.class);
    }
    scenario.deploy(Simulation.PROBES);
    deliver(scenario.inWest, held);

    assertThat(scenario.settled(scenario.inEast, append(Kind.SINGLE, 7)))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(log(Kind.SINGLE)).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);
  }

  /** There is no majority, so each goes on believing its own. */
  @ParameterizedTest
  @ValueSource(longs = {3 * HOUR_MS, -3 * HOUR_MS})
  void norDoTwoNodesWhoseClocksDisagree(long errorMs) {
    scenario.west.nodes().getFirst().process().stepWallClock(errorMs);
    for (long tag = 1; tag <= 12; tag++) {
      Request next = append(Kind.SINGLE, tag).withIdempotencyKey("call " + tag);
      assertThat(scenario.settled(tag % 2 == 0 ? scenario.inEast : scenario.inWest, next))
          .isInstanceOf(Answer.Confirmed.class);
      scenario.world.runForMs(5 * MINUTE_MS);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {200 * HOUR_MS, -200 * HOUR_MS})
  void norAClientsOwnClock(long errorMs) {
    scenario.settled(scenario.inWest, first(Kind.SINGLE, true));
    forget(Kind.SINGLE);
    SimClient client = scenario.west.connect(CallerSettings.defaults());
    client.process().stepWallClock(errorMs);

    assertThat(scenario.settled(client, append(Kind.SINGLE, 2)))
        .isInstanceOf(Answer.Confirmed.class);
    client.process().stepWallClock(errorMs);
    assertThat(scenario.settled(client, append(Kind.SINGLE, 3)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  /** Its outcome would be kept until then. */
  @Test
  void aClientCannotDateACallFarAhead() {
    Request ahead = append(Kind.SINGLE, 1).withBornMs(scenario.inWest.dateMs() + 2 * HOUR_MS);

    assertThat(scenario.settled(scenario.inWest, ahead)).isInstanceOf(Answer.Refused.class);
  }

  /** One that is let in is not forgotten before its time, so it turns no other call away. */
  @Test
  void norDoesOneThatIsALittleAheadBlockOthers() {
    scenario.settled(
        scenario.inWest,
        first(Kind.SINGLE, true).withBornMs(scenario.inWest.dateMs() + 55 * MINUTE_MS));
    scenario.world.runForMs(35 * MINUTE_MS);
    long trueMs = scenario.inWest.process().newLoop().wallMs();

    assertThat(scenario.settled(scenario.inWest, append(Kind.SINGLE, 2).withBornMs(trueMs)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aTentativeUpdateIsServedThoughTheClockKeepsLeaping(int leaps) {
    scenario.settled(scenario.inEast, append(Kind.MULTI, 1));
    scenario.settled(scenario.inWest, append(Kind.MULTI, 2));
    List<Answer> answers = new ArrayList<>();
    scenario.inWest.caller().call(append(Kind.MULTI, 3), answers::add);
    for (int i = 0; i < leaps; i++) {
      scenario.west.nodes().forEach(node -> node.process().stepWallClock(2 * MINUTE_MS));
      scenario.world.runForMs(400);
    }
    scenario.world.runForMs(2000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
  }

  /** Makes a call, and returns its first attempt as it left. */
  private CallMessage.Call make(SimClient client, Request request) {
    List<CallMessage.Call> attempts = new ArrayList<>();
    scenario.cluster.internet().onCall((_, call) -> attempts.add(call));
    scenario.settled(client, request);
    return attempts.getFirst();
  }

  private CallMessage.Call repeatInEastWhileCutOffAndAhead(Kind kind, boolean leapsWhileDown) {
    Request keyed = first(kind, true);
    scenario.settled(scenario.inWest, keyed);
    scenario.partition();
    if (leapsWhileDown) {
      restartEast(40 * MINUTE_MS);
    } else {
      scenario.east.nodes().forEach(node -> node.process().stepWallClock(40 * MINUTE_MS));
    }
    scenario.world.runForMs(2 * MINUTE_MS);
    return heldOnItsWay(keyed);
  }

  /** No attempt of this call reaches a node. */
  private CallMessage.Call heldOnItsWay(Request request) {
    SimClient passing = scenario.east.connect(CallerSettings.defaults());
    scenario.world.runForMs(1000);
    scenario.cluster.links().add((from, _) -> from == passing.process());
    CallMessage.Call held = make(passing, request);
    passing.process().kill();
    return held;
  }

  private void restartEast(long errorMs) {
    for (SimNode node : scenario.east.nodes()) {
      node.crash();
      node.setClockErrorMs(errorMs);
      node.start();
    }
    scenario.world.runForMs(20_000);
  }

  private void deliver(SimClient client, CallMessage.Call held) {
    client.deliver(held);
    scenario.world.runForMs(5000);
  }

  /** An actor forgets its silent clients when another has it saved. */
  private void forget(Kind kind) {
    scenario.world.runForMs(55 * MINUTE_MS);
    assertThat(scenario.settled(scenario.newClientInWest(), append(kind, 9)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  /** As a node passes on a request that bears the date of its key. */
  private Request datedNow(Request request) {
    return request.withBornMs(scenario.inWest.dateMs());
  }

  private void stepAllClocks(long byMs) {
    scenario.cluster.nodes().forEach(node -> node.process().stepWallClock(byMs));
  }

  /** Returns once the step is believed. */
  private void setAllClocks(long errorMs) {
    stepAllClocks(errorMs - clockErrorMs);
    clockErrorMs = errorMs;
    scenario.world.runForMs(75_000);
  }

  private void restartAll(long errorMs) {
    scenario.cluster.nodes().forEach(node -> node.setClockErrorMs(errorMs));
    clockErrorMs = errorMs;
    scenario.deploy(Simulation.PROBES);
  }

  private List<Long> log(Kind kind) {
    Answer latest = scenario.settled(scenario.inEast, look(kind).withView(View.LATEST));
    return Objects.requireNonNull(HistoryRecorder.sight(latest)).log();
  }

  private static Request first(Kind kind, boolean keyed) {
    Request it =
        kind == Kind.TASK ? SingleProbeRef.Requests.relay("a", 1, "b", "c") : append(kind, 1);
    return keyed ? it.withIdempotencyKey("once") : it;
  }

  private static Request append(Kind kind, long tag) {
    return kind == Kind.MULTI
        ? MultiProbeRef.Requests.append("a", tag, 0)
        : SingleProbeRef.Requests.append("a", tag, 0);
  }

  private static Request look(Kind kind) {
    return kind == Kind.MULTI
        ? MultiProbeRef.Requests.look("a")
        : SingleProbeRef.Requests.look("a");
  }
}
