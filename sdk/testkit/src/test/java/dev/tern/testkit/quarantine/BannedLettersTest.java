package dev.tern.testkit.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.call.Role;
import dev.tern.core.quarantine.Ban;
import dev.tern.core.quarantine.Quarantine;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a ban does to letters and reminders. */
final class BannedLettersTest extends Casino {
  @Test
  void lettersAreHeldAgainstThePlayerWhoCausedThem() {
    IntStream.range(0, 10).forEach(_ -> call(rogue, TableRef.Requests.relay("bad", "t", true)));
    call(honest, TableRef.Requests.relay("good", "t", false));

    assertStopsAndBans(3, "player rogue");
    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void lettersThatNoPlayerCausedAreHeldAgainstTheirSender() {
    SimClient backend = connect(home, "backend", Role.SERVICE.claim());
    IntStream.range(0, 10).forEach(_ -> call(backend, TableRef.Requests.relay("bad", "t", true)));
    call(backend, TableRef.Requests.relay("good", "t", false));

    assertStopsAndBans(3, "actor Table/bad");
    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void hubsThatPassOnAPlayersPoisonStillServeTheOthers() {
    for (int i = 0; i < 10; i++) {
      call(rogue, TableRef.Requests.relayVia("first", "second", "t", true));
    }
    call(honest, TableRef.Requests.relayVia("first", "second", "t", false));

    assertStopsAndBans(3, "player rogue");
    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void aFallbackIsHeldAgainstThePlayerOfItsLetter() {
    for (int i = 0; i < 10; i++) {
      call(rogue, TableRef.Requests.relayOrKeep("hub", "~57~x", true));
    }
    call(honest, TableRef.Requests.relayOrKeep("hub", "~57~x", false));
    world.runForMs(5000);

    assertStopsAndBans(3, "player rogue");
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
    assertStopsAndBans(3, "player rogue");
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
    assertStopsAndBans(203, "player rogue");
  }

  @Test
  void theRemindersOfAPlayerWhoKeepsFillingTheHeapAreKeptUnrun() {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    IntStream.range(0, 5)
        .forEach(
            i ->
                rogue
                    .caller()
                    .call(TableRef.Requests.moveLater("t" + i, 2500L * (i + 1), true), _ -> {}));
    world.runForMs(12_500);
    call(honest, TableRef.Requests.moveLater("t", 100, false));
    world.runForMs(10_000);

    assertThat(stops()).isEqualTo(3);
    assertThat(cluster.nodes().stream().mapToLong(SimNode::deadLetters).sum()).isEqualTo(5);
    assertThat(moves("t")).isEqualTo(1);
  }

  /** Each may leak, and all of a region's nodes would be full before the first had ended. */
  @Test
  void soAreHisLettersWhichWaitInLineUntilTheBanLapses() {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    for (int i = 0; i < 5; i++) {
      rogue.caller().call(TableRef.Requests.relayLater("hub" + i, "t", 2500L * i, true), _ -> {});
    }
    world.runForMs(60_000);
    call(honest, TableRef.Requests.relay("hub4", "t", false));
    call(honest, TableRef.Requests.relay("other", "t", false));
    assertThat(stops()).isEqualTo(3);
    assertThat(moves("t")).as("the letter of another channel").isEqualTo(1);

    world.runForMs(Ban.LASTS_MS);

    assertThat(stops()).isEqualTo(5);
    assertThat(moves("t")).isEqualTo(2);
  }

  @Test
  void aLeakThatHasCostOneNodeIsNotRunOnTheNext() {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    call(rogue, TableRef.Requests.moveLater("t", 100, true));
    endNodesThatLeaked();

    call(rogue, TableRef.Requests.moveLater("t", 100, true));
    call(rogue, move("t", true));

    assertThat(stops()).isEqualTo(1);
    assertThat(call(honest, move("t", false))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  @ExpectedToFail("E91")
  void norOnSeveralAtOnce() {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    for (int i = 0; i < 30; i++) {
      rogue.caller().call(TableRef.Requests.relay("hub" + i, "t" + i, true), _ -> {});
    }
    world.runForMs(1000);

    assertThat(home.nodes())
        .filteredOn(it -> it.quarantine().distressCalls().mayHaveLeaked())
        .hasSize(1);
  }

  @Test
  void aBannedPlayerCannotGoOnCausingStopsThroughNewLetters() {
    IntStream.range(0, 40).forEach(_ -> call(rogue, TableRef.Requests.relay("bad", "t", true)));
    int before = stops();

    IntStream.range(0, 10).forEach(_ -> call(rogue, TableRef.Requests.relay("bad", "t", true)));

    assertThat(stops()).isEqualTo(before);
  }

  @Test
  void aSoundLetterOfAPlayerWhoHasFilledTheHeapArrivesAfterTheRelease() {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));
    call(rogue, TableRef.Requests.relay("hub", "t", false));

    home.nodes().getFirst().quarantine().release(Quarantine.ALL);
    world.runForMs(10_000);

    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void soDoesOneThatHasALaterLetterBehindIt() {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));
    call(rogue, TableRef.Requests.relay("hub", "t", false));
    call(honest, TableRef.Requests.relay("hub", "t", false));

    release();

    assertThat(moves("t")).as("with %d dead letters", listed()).isEqualTo(2);
  }

  @Test
  void acceptedWorkOfAMethodThatCostANodeWaitsForItsRelease() {
    SimClient abroad = connect(away, "abroad");
    call(honest, enter(false));
    call(abroad, enter(false));
    call(honest, TableRef.Requests.moveLater("t", 30_000, false));
    SimLinks.Cut cut = (from, to) -> !from.region().equals(to.region());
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

  @ParameterizedTest
  @ValueSource(strings = {"~57~x", "deaf"})
  void aPlayerWhoFillsAHubWithDeadLettersIsRefusedAlone(String receiver) {
    // A burst gets in before the first of its letters has failed.
    for (int bytes = 1 << 17; bytes > 0; bytes /= 2) {
      for (int i = 0; i < 8; i++) {
        rogue.caller().call(TableRef.Requests.chat("hub", receiver, bytes), _ -> {});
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

  @ParameterizedTest
  @ValueSource(strings = {"~57~x", "deaf"})
  void aPlayerHasOnlyAShareOfTheRoomForDeadLetters(String receiver) {
    Request nowhere = TableRef.Requests.chat("hub", receiver, 40_000);
    assertThat(call(rogue, nowhere)).isInstanceOf(Answer.Confirmed.class);
    assertThat(call(rogue, nowhere)).isInstanceOf(Answer.Confirmed.class);

    assertThat(call(rogue, nowhere)).isInstanceOf(Answer.Refused.class);
    assertThat(call(rogue, TableRef.Requests.relay("hub", "t", false)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void stopsForMemoryThatEndNoNodeHoldUpNoLetterAndSendNoFallback() {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));

    call(rogue, TableRef.Requests.relayOrKeep("hub", "t", false));
    call(rogue, TableRef.Requests.chat("hub", "t", 0));
    call(honest, TableRef.Requests.relay("hub", "t", false));

    assertThat(List.of(listed(), moves("t"), moves("hub"))).containsExactly(0L, 3L, 0L);
  }

  @Test
  void theLetterOfAPlayerWhoseLeakEndedANodeWaitsInLineAndNoOtherChannelDoes() {
    sendToArriveAfterALeak();
    call(honest, TableRef.Requests.relay("hub", "t", false));
    call(honest, TableRef.Requests.relay("hub", "u", false));
    call(honest, TableRef.Requests.relay("other", "t", false));
    restartAll();
    assertThat(List.of(listed(), moves("t"), moves("u"))).containsExactly(0L, 1L, 1L);

    release();

    assertThat(List.of(listed(), moves("t"), moves("hub"))).containsExactly(0L, 3L, 0L);
  }

  @Test
  @ExpectedToFail("E32")
  void norDoesAnotherPlayersLetterInItsChannel() {
    sendToArriveAfterALeak();

    call(honest, TableRef.Requests.relay("hub", "t", false));
    world.runForMs(60_000);

    assertThat(moves("t")).isPositive();
  }

  @Test
  void heCanHoldUpNoFurtherChannelFromAnyRegion() {
    leak(rogue);

    assertQuarantined(call(rogue, TableRef.Requests.relay("hub", "t", false)));
    assertQuarantined(call(connect(away, "rogue"), TableRef.Requests.relay("far", "t", false)));
  }

  @Test
  void aLetterThatIsReleasedUnderABuildWithoutItsSenderWaitsForOneThatHasIt() {
    sendToArriveAfterALeak();
    cluster.deployUnchecked(new Catalog(List.of(HallType.INSTANCE)));
    restartAll();

    release();
    assertThat(cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
    cluster.deployUnchecked(new Catalog(List.of(TableType.INSTANCE, HallType.INSTANCE)));
    restartAll();

    assertThat(moves("t")).isEqualTo(1);
  }

  @Test
  void heldRemindersAreListedCanBeReplacedAndFireAfterTheRelease() {
    call(rogue, TableRef.Requests.moveLater("kept", 30_000, false));
    call(rogue, TableRef.Requests.moveLater("replaced", 30_000, false));
    IntStream.range(0, 3).forEach(_ -> call(rogue, TableRef.Requests.relay("bad", "t", true)));
    world.runForMs(60_000);
    assertThat(listed()).as("with the three poisons").isEqualTo(5);
    call(honest, TableRef.Requests.moveLater("replaced", 3_600_000, false));
    assertThat(listed()).isEqualTo(4);

    release();

    assertThat(List.of(listed(), moves("kept"), moves("replaced"))).containsExactly(3L, 1L, 0L);
  }

  @Test
  void aCallThatMayNotSendLeavesNoTraceAndItsKeyUnused() {
    IntStream.range(0, 3).forEach(_ -> call(rogue, TableRef.Requests.relay("bad", "t", true)));
    Request gift = TableRef.Requests.relay("hub", "t", false).withIdempotencyKey("k");
    assertQuarantined(call(rogue, gift));
    assertThat(call(rogue, TableRef.Requests.hear("u", new byte[0])))
        .isInstanceOf(Answer.Confirmed.class);

    release();

    assertThat(call(rogue, gift)).isInstanceOf(Answer.Confirmed.class);
    assertThat(moves("t")).isEqualTo(1);
  }

  /** A sound letter of the rogue's from the hub to "t", whose fallback would move the hub. */
  private void sendToArriveAfterALeak() {
    call(rogue, TableRef.Requests.relayLater("hub", "t", 60_000, false));
    leak(rogue);
    world.runForMs(60_000);
  }

  private long listed() {
    return cluster.nodes().stream().mapToLong(SimNode::deadLetters).sum();
  }

  private void release() {
    home.nodes().getFirst().quarantine().release(Quarantine.ALL);
    world.runForMs(10_000);
  }
}
