package dev.tern.testkit.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.call.Role;
import dev.tern.core.quarantine.Ban;
import dev.tern.core.quarantine.Quarantine;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class QuarantineTest extends Casino {
  @Test
  void aPlayerWhoWalksOverManyActorsIsBannedAndNobodyElse() {
    IntStream.range(0, 40).forEach(i -> call(rogue, move("t" + i, true)));

    assertThat(stops()).isEqualTo(3);
    assertQuarantined(call(rogue, move("t0", false)));
    assertThat(call(honest, move("t0", false))).isInstanceOf(Answer.Confirmed.class);
    assertThat(moves("t0")).isEqualTo(1);
  }

  @Test
  void aBurstOfUpdatesAndQueriesThatIsAlreadyInTheHostIsNotRun() {
    // Most of a burst is refused while the actor pauses, so one alone may not reach either ban.
    for (int burst = 0; burst < 10; burst++) {
      for (int i = 0; i < 100; i++) {
        rogue.caller().call(move("t", true), _ -> {});
        rogue.caller().call(TableRef.Requests.moves("t", true), _ -> {});
      }
      world.runForMs(5000);
    }

    assertThat(stops()).isEqualTo(6);
    assertThat(moves("t")).isZero();
  }

  @Test
  void aCallThatIsForwardedIsStillHeldAgainstItsPlayer() {
    call(honest, move("t", false));
    SimClient abroad = connect(away, "abroad");
    IntStream.range(0, 6).forEach(_ -> call(abroad, move("t", true)));

    assertThat(stops()).isEqualTo(3);
    assertThat(call(connect(away, "other"), move("t", false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void onePlayerCannotCloseALobby() {
    call(honest, HallRef.Requests.arm("h", true));
    SimClient abroad = connect(away, "rogue");
    for (int i = 0; i < 30; i++) {
      call(rogue, enter(true));
      call(abroad, enter(true));
    }

    // In each region three are let in. Each is stopped by its copy, and goes no further.
    assertThat(stops()).isEqualTo(6);
    assertQuarantined(call(abroad, enter(false)));
    assertThat(call(honest, enter(false))).isInstanceOf(Answer.Confirmed.class);
    assertThat(call(connect(away, "other"), enter(false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void eachUpdateOfAPoisonedBacklogIsStoppedOnceAndLaterUpdatesRun() {
    SimClient abroad = connect(away, "abroad");
    call(honest, enter(false));
    call(abroad, enter(false));
    SimLinks.Cut cut = (from, to) -> !from.region().equals(to.region());
    cluster.links().add(cut);
    call(honest, HallRef.Requests.arm("h", true));
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      abroad.caller().call(enter(true), answers::add);
    }
    world.runForMs(3000);
    assertThat(answers).hasSize(200).hasOnlyElementsOfType(Answer.Tentative.class);
    cluster.links().remove(cut);
    world.runForMs(30_000);

    assertThat(answers.stream().filter(Answer.Rejected.class::isInstance)).hasSize(200);
    assertThat(stops()).as("each at the sequencer, and one twice in rebases").isEqualTo(202);
    assertThat(call(abroad, enter(false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  @ExpectedToFail("E12, E35")
  void suchABacklogHoldsUpNoOtherPlayersVerdict() {
    SimClient abroad = connect(away, "abroad");
    SimClient bystander = connect(away, "bystander");
    call(honest, enter(false));
    call(abroad, enter(false));
    SimLinks.Cut cut = (from, to) -> !from.region().equals(to.region());
    cluster.links().add(cut);
    call(honest, HallRef.Requests.arm("h", true));
    IntStream.range(0, 200).forEach(_ -> abroad.caller().call(enter(true), _ -> {}));
    world.runForMs(3000);
    List<Answer> answers = new ArrayList<>();
    bystander.caller().call(enter(false), answers::add);
    world.runForMs(1000);

    cluster.links().remove(cut);
    world.runForMs(5000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
  }

  @Test
  void manyPlayersSlowAMethodOfOneActorAndDoNotCloseIt() {
    IntStream.range(0, 5).forEach(i -> call(connect(home, "p" + i), move("t", true)));
    assertThat(call(honest, move("t", false))).isInstanceOf(Answer.Confirmed.class);

    List<SimClient> crowd = IntStream.range(0, 100).mapToObj(i -> connect(home, "q" + i)).toList();
    crowd.forEach(it -> it.caller().call(move("t", true), _ -> {}));
    world.runForMs(1000);
    assertThat(stops()).as("ten a second").isBetween(6, 5 + 11);
  }

  @Test
  void whoeverGoesOnBeingStoppedThereIsBannedOnlyThere() {
    IntStream.range(0, 5).forEach(i -> call(connect(home, "p" + i), move("t", true)));
    IntStream.range(0, 6).forEach(_ -> call(rogue, move("t", true)));

    assertThat(stops()).isEqualTo(5 + 3);
    assertQuarantined(call(rogue, move("t", false)));
    assertThat(call(rogue, move("u", false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aBugThatManyPlayersMeetOnManyActorsSlowsTheMethodAndDoesNotCloseIt() {
    IntStream.range(0, 30).forEach(i -> call(connect(home, "p" + i), move("t" + i, true)));

    assertThat(home.nodes()).allSatisfy(it -> assertThat(it.quarantine().bans()).isEmpty());
    assertThat(call(honest, move("new", false))).isInstanceOf(Answer.Confirmed.class);

    List<SimClient> crowd = IntStream.range(0, 100).mapToObj(i -> connect(home, "q" + i)).toList();
    for (int i = 0; i < crowd.size(); i++) {
      crowd.get(i).caller().call(move("u" + i, true), _ -> {});
    }
    world.runForMs(1000);
    assertThat(stops()).as("ten a second on each host").isBetween(31, 30 + 3 * 11);
  }

  @Test
  void afterSuchStopsACutOffRegionRefusesNoSoundUpdate() {
    SimClient abroad = connect(away, "abroad");
    for (int i = 0; i < 16; i++) {
      call(abroad, HallRef.Requests.arm("h" + i, true));
      call(connect(away, "p" + i), HallRef.Requests.enter("h" + i, true));
    }
    assertThat(stops()).isGreaterThanOrEqualTo(16);
    cluster.links().add((from, to) -> !from.region().equals(to.region()));

    assertNoRefusalAfterStopsBy(abroad, 1);
  }

  @Test
  @ExpectedToFail("KN25")
  void norWhileManyPlayersAreStoppedInARow() {
    SimClient abroad = connect(away, "abroad");
    call(abroad, HallRef.Requests.arm("h0", true));
    cluster.links().add((from, to) -> !from.region().equals(to.region()));

    assertNoRefusalAfterStopsBy(abroad, 5);
  }

  private void assertNoRefusalAfterStopsBy(SimClient abroad, int players) {
    List<Answer> answers = new ArrayList<>();
    for (SimClient it :
        IntStream.range(0, players).mapToObj(i -> connect(away, "z" + i)).toList()) {
      int before = stops();
      it.caller().callOnce(HallRef.Requests.enter("h0", true), false, _ -> {});
      assertThat(world.runUntil(() -> stops() > before, 1000)).isTrue();
    }

    // So many that the caller cannot hide their refusals by retrying.
    for (int i = 0; i < 200; i++) {
      abroad.caller().callOnce(HallRef.Requests.enter("h0", false), false, answers::add);
    }
    world.runForMs(2500);

    assertThat(answers).hasSize(200).filteredOn(it -> !(it instanceof Answer.Tentative)).isEmpty();
  }

  @Test
  void aServiceSpeaksForManyPlayersSoItIsBannedOnOneActorFirst() {
    SimClient backend = connect(home, "backend", Role.SERVICE.claim());
    IntStream.range(0, 6).forEach(_ -> call(backend, move("t", true)));

    assertThat(stops()).isEqualTo(3);
    assertThat(call(backend, move("u", false))).isInstanceOf(Answer.Confirmed.class);
    assertThat(call(honest, move("t", false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aRepeatOfWhatWasConfirmedBeforeTheBanGetsItsOutcome() {
    List<Request> paid =
        List.of(
            move("t", false).withIdempotencyKey("update"),
            TableRef.Requests.play("t", false).withIdempotencyKey("task"));
    paid.forEach(it -> assertThat(call(rogue, it)).isInstanceOf(Answer.Confirmed.class));
    IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));
    IntStream.range(0, 3).forEach(_ -> call(rogue, TableRef.Requests.play("t", true)));

    assertQuarantined(call(rogue, move("t", false)));
    assertQuarantined(call(rogue, TableRef.Requests.play("t", true)));
    paid.forEach(it -> assertThat(call(rogue, it)).isInstanceOf(Answer.Confirmed.class));
    assertThat(stops()).isEqualTo(6);
    assertThat(moves("t")).isEqualTo(2);
  }

  @Test
  void aBanOutlivesEveryNodeUntilItIsReleasedAndSoDoesItsRelease() {
    IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));
    restartAll();
    IntStream.range(0, 10).forEach(i -> assertQuarantined(call(rogue, move("t" + i, true))));
    assertThat(stops()).isEqualTo(3);

    Quarantine operator = home.nodes().getLast().quarantine();
    assertThat(operator.bans().stream().map(operator::describe))
        .containsExactly("move of every Table, for player rogue");
    assertThat(operator.release(operator.bans().getFirst().id())).isFalse();
    world.runForMs(3000);
    assertThat(home.nodes()).allSatisfy(it -> assertThat(it.quarantine().bans()).isEmpty());
    restartAll();

    assertThat(call(rogue, move("t", true))).isInstanceOf(Answer.Rejected.class);
    assertThat(call(rogue, move("t", false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aNewBuildReleasesIt() {
    IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));
    assertQuarantined(call(rogue, move("t", false)));
    home.nodes().forEach(SimNode::crash);
    home.nodes().forEach(SimNode::start);
    home.nodes().forEach(it -> it.quarantine().setBuildDigest(7));
    world.runForMs(15_000);

    assertThat(call(rogue, move("t", false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aRunThatCostsTheKeepersOwnNodeIsBannedAtOnce() {
    String keeper = Objects.requireNonNull(honest.routes().owner(0)).host();
    SimNode dying =
        home.nodes().stream().filter(it -> it.name().equals(keeper)).findAny().orElseThrow();
    dying.condemnAndCrash(ActorId.of(TableType.INSTANCE.id(), "t"), TableType.MOVE.id());
    world.runForMs(15_000);
    restartAll();

    assertQuarantined(call(honest, move("t", true)));
    assertThat(stops()).isZero();
  }

  @Test
  void aBanLapsesTenMinutesAfterItsLastStop() {
    IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));
    world.runForMs(590_000);
    assertQuarantined(call(rogue, move("t", false)));

    world.runForMs(10_000);

    assertThat(call(rogue, move("t", false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aPlayerCannotGoOnCausingStopsByWaitingForThat() {
    for (int round = 0; round < 3; round++) {
      IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));
      world.runForMs(Ban.LASTS_MS);
    }

    assertThat(stops()).isLessThan(9);
  }

  @Test
  void oneForALeakThatEndedANodeDoesNot() {
    leak(rogue);

    world.runForMs(700_000);

    assertQuarantined(call(rogue, move("t", false)));
  }

  @Test
  void aLimitThatWasCutConvictsOnlyThoseWhoHaveBeenStoppedBefore() {
    call(rogue, move("t", true));
    Fouls.CUT_SHORT.set(true);

    for (int i = 0; i < 3; i++) {
      assertThat(call(honest, move("t", true))).isInstanceOf(Answer.Refused.class);
      assertThat(call(honest, TableRef.Requests.moves("t", true)))
          .isInstanceOf(Answer.Refused.class);
      assertThat(call(honest, TableRef.Requests.play("t", true)))
          .isNotInstanceOf(Answer.Rejected.class);
    }
    assertThat(home.nodes()).allSatisfy(it -> assertThat(it.quarantine().bans()).isEmpty());

    IntStream.range(0, 2)
        .forEach(_ -> assertThat(call(rogue, move("t", true))).isInstanceOf(Answer.Rejected.class));
    assertQuarantined(call(rogue, move("t", true)));
  }

  @Test
  void norTheCallOfAService() {
    call(rogue, move("t", true));
    Fouls.CUT_SHORT.set(true);

    assertThat(call(connect(home, "backend", Role.SERVICE.claim()), move("u", true)))
        .isInstanceOf(Answer.Refused.class);
  }

  @Test
  void norDoesItConvictAnAcceptedUpdate() {
    call(honest, HallRef.Requests.arm("h", false));
    SimClient abroad = connect(away, "other");
    call(abroad, enter(false));
    Fouls.CUT_SHORT.set(true);
    // The copy abroad accepts the update before it hears of this, so only the sequencer stops it.
    honest.caller().call(HallRef.Requests.arm("h", true), _ -> {});

    List<Answer> answers = new ArrayList<>();
    abroad.caller().call(enter(true), answers::add);
    world.runForMs(2500);
    assertThat(answers).isNotEmpty().hasOnlyElementsOfType(Answer.Tentative.class);

    Fouls.CUT_SHORT.set(false);
    world.runForMs(2500);

    assertThat(answers.getLast()).as("with its full time").isInstanceOf(Answer.Rejected.class);
    assertThat(call(abroad, enter(false))).isInstanceOf(Answer.Confirmed.class);
  }
}
