package dev.tern.testkit.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.Catalog;
import dev.tern.core.access.KeyPattern;
import dev.tern.core.access.Pass;
import dev.tern.core.access.Role;
import dev.tern.core.access.Rule;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.quarantine.Quarantine;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.Links;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class QuarantineTest {
  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world, new Catalog(List.of(TableType.INSTANCE, HallType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion home;
  private final SimRegion away;
  private final SimClient honest;
  private final SimClient rogue;

  QuarantineTest() {
    Fouls.STOPS.remove();
    Fouls.KIND.remove();
    KeyPattern any = KeyPattern.parse("*");
    cluster.secure(
        List.of(
            new Rule(Rule.ANY, "Table", any, Set.of(Rule.ANY)),
            new Rule(Rule.ANY, "Hall", any, Set.of(Rule.ANY))),
        Pass.OPEN);
    home = cluster.start(new RegionShape("home", 3, 1, 1, 1 << 30));
    away = cluster.start(new RegionShape("away", 1, 1, 1, 1 << 30));
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    honest = connect(home, "honest");
    rogue = connect(home, "rogue");
  }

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
    Links.Cut cut = (from, to) -> !from.region().equals(to.region());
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
  void manyPlayersCloseAMethodOfOneActorOnly() {
    IntStream.range(0, 8).forEach(i -> call(connect(home, "p" + i), move("t", true)));

    assertThat(stops()).isEqualTo(5);
    assertQuarantined(call(honest, move("t", false)));
    assertThat(moves("t")).isZero();
    assertThat(call(honest, move("u", false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aBugThatManyPlayersMeetOnManyActorsClosesTheMethodInTheRegion() {
    IntStream.range(0, 30).forEach(i -> call(connect(home, "p" + i), move("t" + i, true)));

    assertThat(stops()).isEqualTo(16);
    assertQuarantined(call(honest, move("new", false)));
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
  void lettersAreHeldAgainstThePlayerWhoCausedThem() {
    IntStream.range(0, 10).forEach(_ -> call(rogue, TableRef.Requests.relay("bad", "t", true)));
    call(honest, TableRef.Requests.relay("good", "t", false));

    assertEachStoppedOnce(10, "player rogue");
    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void lettersThatNoPlayerCausedAreHeldAgainstTheirSender() {
    SimClient backend = connect(home, "backend", Role.SERVICE.claim());
    IntStream.range(0, 10).forEach(_ -> call(backend, TableRef.Requests.relay("bad", "t", true)));
    call(backend, TableRef.Requests.relay("good", "t", false));

    assertEachStoppedOnce(10, "actor Table/bad");
    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void hubsThatPassOnAPlayersPoisonStillServeTheOthers() {
    for (int i = 0; i < 10; i++) {
      call(rogue, TableRef.Requests.relayVia("first", "second", "t", true));
    }
    call(honest, TableRef.Requests.relayVia("first", "second", "t", false));

    assertEachStoppedOnce(10, "player rogue");
    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void aFallbackIsHeldAgainstThePlayerOfItsLetter() {
    for (int i = 0; i < 10; i++) {
      call(rogue, TableRef.Requests.relayOrKeep("hub", "~57~x", true));
    }
    call(honest, TableRef.Requests.relayOrKeep("hub", "~57~x", false));
    world.runForMs(5000);

    assertEachStoppedOnce(10, "player rogue");
    assertThat(moves("hub")).isEqualTo(1);
  }

  @Test
  void remindersRememberTheirPlayerThroughARestart() {
    IntStream.range(0, 20)
        .forEach(i -> call(rogue, TableRef.Requests.moveLater("t" + i, 100_000, true)));
    restartAll();
    world.runForMs(100_000);
    call(honest, TableRef.Requests.moveLater("t0", 100, false));

    assertThat(moves("t0")).isEqualTo(1);
    assertEachStoppedOnce(20, "player rogue");
  }

  @Test
  void theLettersOfABannedPlayerRestAfterEachStop() {
    IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));
    for (int i = 0; i < 200; i++) {
      rogue.caller().call(TableRef.Requests.relay("bad" + i, "t" + i, true), _ -> {});
    }

    world.runForMs(1000);
    assertThat(stops()).as("ten a second on each host").isBetween(4, 3 + 3 * 11);

    world.runForMs(120_000);
    assertEachStoppedOnce(203, "player rogue");
  }

  @Test
  void theRemindersOfAPlayerWhoKeepsFillingTheHeapAreKeptUnrun() {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    IntStream.range(0, 5)
        .forEach(i -> call(rogue, TableRef.Requests.moveLater("t" + i, 100, true)));
    call(honest, TableRef.Requests.moveLater("t", 100, false));
    world.runForMs(10_000);

    assertThat(stops()).isEqualTo(3);
    assertThat(cluster.nodes().stream().mapToLong(SimNode::deadLetters).sum()).isEqualTo(5);
    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void aLeakThatHasCostOneNodeIsNotRunOnTheNext() {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    call(rogue, TableRef.Requests.moveLater("t", 100, true));
    home.nodes().stream()
        .filter(it -> it.quarantine().mayHaveLeaked())
        .forEach(SimNode::runOutOfMemory);
    world.runForMs(5000);

    call(rogue, TableRef.Requests.moveLater("t", 100, true));
    call(rogue, move("t", true));

    assertThat(stops()).isEqualTo(1);
    assertThat(call(honest, move("t", false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  @ExpectedToFail("E36")
  void aBannedPlayerCannotGoOnCausingStopsThroughNewLetters() {
    IntStream.range(0, 40).forEach(_ -> call(rogue, TableRef.Requests.relay("bad", "t", true)));
    int before = stops();

    IntStream.range(0, 10).forEach(_ -> call(rogue, TableRef.Requests.relay("bad", "t", true)));

    assertThat(stops()).isEqualTo(before);
  }

  @Test
  @ExpectedToFail("E32")
  void aSoundLetterOfAPlayerWhoHasFilledTheHeapArrivesAfterTheRelease() {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));
    call(rogue, TableRef.Requests.relay("hub", "t", false));

    home.nodes().getFirst().quarantine().release(Quarantine.ALL);
    world.runForMs(10_000);

    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void acceptedWorkOfAMethodThatCostANodeWaitsForItsRelease() {
    SimClient abroad = connect(away, "abroad");
    call(honest, enter(false));
    call(abroad, enter(false));
    call(honest, TableRef.Requests.moveLater("t", 30_000, false));
    Links.Cut cut = (from, to) -> !from.region().equals(to.region());
    cluster.links().add(cut);
    List<Answer> answers = new ArrayList<>();
    abroad.caller().call(enter(false), answers::add);
    condemn(ActorId.of(HallType.INSTANCE.id(), "h"), HallType.ENTER.id());
    condemn(ActorId.of(TableType.INSTANCE.id(), "t"), TableType.MOVE.id());
    cluster.links().remove(cut);
    call(honest, TableRef.Requests.relay("hub", "t", false));
    world.runForMs(60_000);
    assertThat(answers).hasOnlyElementsOfType(Answer.Tentative.class);
    assertThat(moves("t")).isZero();

    home.nodes().getFirst().quarantine().release(Quarantine.ALL);
    world.runForMs(10_000);

    assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(moves("t")).as("the reminder and the letter").isEqualTo(2);
  }

  @Test
  void aPlayerWhoFillsAHubWithDeadLettersIsRefusedAlone() {
    // A burst gets in before the first of its letters has failed.
    for (int bytes = 1 << 17; bytes > 0; bytes /= 2) {
      for (int i = 0; i < 8; i++) {
        rogue.caller().call(TableRef.Requests.chat("hub", "~57~x", bytes), _ -> {});
      }
      world.runForMs(5000);
    }
    restartAll();

    assertThat(call(honest, TableRef.Requests.chat("hub", "t", 200_000)))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(call(rogue, TableRef.Requests.chat("hub", "t", 0)))
        .isInstanceOf(Answer.Refused.class);
    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void aPlayerHasOnlyAShareOfTheRoomForDeadLetters() {
    Request nowhere = TableRef.Requests.chat("hub", "~57~x", 40_000);
    assertThat(call(rogue, nowhere)).isInstanceOf(Answer.Confirmed.class);
    assertThat(call(rogue, nowhere)).isInstanceOf(Answer.Confirmed.class);

    assertThat(call(rogue, nowhere)).isInstanceOf(Answer.Refused.class);
    assertThat(call(rogue, TableRef.Requests.relay("hub", "t", false)))
        .isInstanceOf(Answer.Confirmed.class);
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

  private void condemn(ActorId actor, int method) {
    SimNode dying = home.nodes().getLast();
    dying.condemnAndCrash(actor, method);
    world.runForMs(5000);
    dying.start();
    world.runForMs(5000);
  }

  private void assertEachStoppedOnce(int poisons, String onlyBanned) {
    Quarantine operator = home.nodes().getFirst().quarantine();
    assertThat(operator.bans().stream().map(operator::describe))
        .containsExactly("move of every Table, for " + onlyBanned);
    assertThat(stops()).isEqualTo(poisons);
  }

  private void restartAll() {
    home.nodes().forEach(SimNode::crash);
    home.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
  }

  private SimClient connect(SimRegion region, String subject, String... roles) {
    Pass pass = Pass.until(Long.MAX_VALUE, Identity.of(subject, roles));
    SimClient client = region.connect(CallerSettings.defaults(), pass);
    world.runForMs(1000);
    return client;
  }

  private Answer call(SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    world.runForMs(2500);
    return answers.getLast();
  }

  private long moves(String key) {
    Answer answer = call(honest, TableRef.Requests.moves(key, false).withView(View.LATEST));
    return TableType.MOVES.decode(Objects.requireNonNull(((Answer.Confirmed) answer).result()));
  }

  private static Request move(String key, boolean foul) {
    return TableRef.Requests.move(key, foul);
  }

  private static Request enter(boolean risky) {
    return HallRef.Requests.enter("h", risky);
  }

  private static int stops() {
    return Fouls.STOPS.get()[0];
  }

  private static void assertQuarantined(Answer answer) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Invalid.class, it -> assertThat(it.reason()).contains("quarantined"));
  }
}
