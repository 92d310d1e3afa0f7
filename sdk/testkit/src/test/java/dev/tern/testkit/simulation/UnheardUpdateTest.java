package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.ActorId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The east has applied an update of a task in the west, which never heard the answer. */
final class UnheardUpdateTest {
  private static final long DAY_MS = 86_400_000;
  private static final Request PAY_OUT = TreasuryRef.Requests.payOutAll("crown", "far");
  private static final Request UNDER_ITS_OWN_KEY =
      TreasuryRef.Requests.payOutUnderKey("crown", "far");

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @BeforeEach
  void settleTheTreasuries() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
    confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 0));
    confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    assertThat(balance("far")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"14, true", "17, true", "4800, true", "5100, false"})
  void anUpdateIsRepeatedOnlyWhileItsOutcomeMustBeKnown(long minutes, boolean goesOn) {
    Request payOut = payOutUnheard(UNDER_ITS_OWN_KEY);
    long pausedMs = Math.max(0, minutes - 30) * 60_000;
    scenario.cluster.nodes().forEach(node -> node.process().pause(pausedMs));
    scenario.world.runForMs(minutes * 60_000);

    Answer answer = scenario.call(scenario.inWest, payOut).getFirst();

    assertThat(answer.toString()).contains(goesOn ? "Confirmed" : "over 16 minutes ago");
    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(0L, 90L);
  }

  @Test
  void aTaskWhoseUpdateWasAppliedUnheardCanBeFinishedAfterALongWait() {
    Request payOut = payOutUnheard(PAY_OUT);
    scenario.world.runForMs(30 * 60_000);

    assertThat(confirmed(scenario.inWest, payOut)).isEqualTo(90L);
  }

  @Test
  void soCanOneWhoseUpdateHasAKeyOfItsOwn() {
    Request payOut = payOutUnheard(UNDER_ITS_OWN_KEY);
    scenario.world.runForMs(30 * 60_000);

    assertThat(confirmed(scenario.inWest, payOut)).isEqualTo(90L);
    assertThat(balance("far")).isEqualTo(90);
  }

  @Test
  void andOneWhoseUpdateNeverArrived() {
    confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 90));
    Request payOut = UNDER_ITS_OWN_KEY.withIdempotencyKey("once");
    scenario.partition();
    assertThat(scenario.call(scenario.inWest, payOut).getFirst())
        .isInstanceOf(Answer.InDoubt.class);
    restartWest();
    scenario.heal();
    scenario.world.runForMs(35 * 60_000);

    assertThat(confirmed(scenario.inWest, payOut)).isEqualTo(90L);
    assertThat(balance("far")).isEqualTo(90);
  }

  @Test
  void aKeyThatWasHeldForATaskIsForgottenOnceItHasHeard() {
    Request payOut = payOutUnheard(UNDER_ITS_OWN_KEY);
    scenario.world.runForMs(35 * 60_000);
    confirmed(scenario.inWest, payOut);
    scenario.world.runForMs(35 * 60_000);

    assertThat(outcomesOf(TreasuryType.INSTANCE.id(), "far")).isZero();
  }

  @Test
  void anUpdateIsNotAppliedAgainAfterItsTasksRegionWasLongDown() {
    retryAfterAnOutage(PAY_OUT, 0);
  }

  @Test
  void norOneWithAKeyOfItsOwn() {
    retryAfterAnOutage(UNDER_ITS_OWN_KEY, 0);
  }

  @Test
  void anUpdateIsNotAppliedAgainAfterAnOutageThatTheWallClockHides() {
    retryAfterAnOutage(PAY_OUT, -35 * 60_000);
  }

  @Test
  void norOneWithAKeyOfItsOwnIfTheWallClockHidesIt() {
    retryAfterAnOutage(UNDER_ITS_OWN_KEY, -35 * 60_000);
  }

  @Test
  void norOneWhoseReceiverHasMovedSince() {
    Request payOut = payOutUnheard(UNDER_ITS_OWN_KEY);
    hideAnOutage();
    confirmed(scenario.inWest, TreasuryRef.Requests.balance("far").withMoveHere());
    scenario.world.runForMs(35 * 60_000);

    assertThat(confirmed(scenario.inWest, payOut)).isEqualTo(90L);
    assertThat(balance("far")).isEqualTo(90);
  }

  @Test
  void norOneWhoseHoldHasRunOutInAHiddenOutageOfWeeks() {
    Request payOut = payOutUnheard(UNDER_ITS_OWN_KEY);
    hideAnOutageOfWeeks();

    assertThat(scenario.call(scenario.inWest, payOut).getFirst().toString()).contains("part done");
    assertThat(balance("far")).isEqualTo(90);
  }

  @Test
  void norDoesANestedTaskWithAKeyOfItsOwnStartAgain() {
    confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 90));
    Request collect = TreasuryRef.Requests.collectUnderKey("crown", "far").withIdempotencyKey("k");
    SimLinks.Cut noAnswers =
        (from, to) -> from.region().equals("east") && to.region().equals("west");
    scenario.cluster.links().add(noAnswers);
    scenario.call(scenario.inWest, collect);
    restartWest();
    scenario.cluster.links().remove(noAnswers);
    scenario.world.runForMs(15_000);
    confirmed(
        scenario.inEast,
        TreasuryRef.Requests.payOutAll("far", "crown").withIdempotencyKey("collect"));
    hideAnOutage();
    confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 5));

    assertThat(confirmed(scenario.inWest, collect)).isEqualTo(90L);
    assertThat(balance("far")).isEqualTo(5);
  }

  /** The task's shard writes nothing meanwhile, so a crash sets its clock back. */
  @Test
  void norIsACopyUpdatedAgainUnderAKeyOfItsOwn() {
    String register = scenario.inEast.caller().mintKey();
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append(register, 0, 0));
    scenario.partition();
    Request task = TreasuryRef.Requests.noteUnderKey("crown", register).withIdempotencyKey("once");
    assertThat(scenario.call(scenario.inWest, task).getFirst()).isInstanceOf(Answer.InDoubt.class);
    restartWest();
    scenario.heal();
    scenario.world.runForMs(90 * 60_000);
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.west.nodes().forEach(node -> node.process().stepWallClock(-90 * 60_000));
    scenario.world.runForMs(15_000);

    scenario.settled(scenario.inWest, task);
    assertThat(scenario.latestLog(register)).containsExactly(0L, 1L);
  }

  @Test
  void anUpdateOfACopyUnderAKeyOfItsOwnOutlastsACutIfItsTaskIsRetried() {
    String register = scenario.inEast.caller().mintKey();
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append(register, 0, 0));
    scenario.partition();
    Request task = TreasuryRef.Requests.noteUnderKey("crown", register).withIdempotencyKey("once");
    for (int i = 0; i < 4; i++) {
      scenario.call(scenario.inWest, task);
      scenario.world.runForMs(10 * 60_000);
    }
    scenario.heal();
    scenario.world.runForMs(15_000);

    confirmed(scenario.inWest, task);
    assertThat(scenario.latestLog(register)).containsExactly(0L, 1L);
    scenario.world.runForMs(80 * 60_000);
    assertThat(outcomesOf(MultiProbeType.INSTANCE.id(), register)).isZero();
  }

  @Test
  void aWallClockThatStepsAheadStrandsNoTask() {
    Request payOut = payOutUnheard(UNDER_ITS_OWN_KEY);
    scenario.west.nodes().forEach(node -> node.process().stepWallClock(3_600_000));
    // A node takes that for a suspension, and refuses updates for a moment.
    scenario.world.runForMs(15_000);

    assertThat(confirmed(scenario.inWest, payOut)).isEqualTo(90L);
  }

  private void retryAfterAnOutage(Request task, long clockStepMs) {
    Request payOut = payOutUnheard(task);
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.world.runForMs(35 * 60_000);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.west.nodes().forEach(node -> node.process().stepWallClock(clockStepMs));
    scenario.world.runForMs(15_000);

    scenario.call(scenario.inWest, payOut);

    assertThat(balance("far")).isEqualTo(90);
  }

  @Test
  void aCrashDoesNotMakeTheUpdateOfATaskThatIsRetriedLookYoung() {
    Request payOut = payOutUnheard(UNDER_ITS_OWN_KEY);
    scenario.partition();
    for (int minute = 1; minute <= 33; minute++) {
      scenario.call(scenario.inWest, payOut);
      if (minute % 3 == 0) {
        scenario.west.nodes().forEach(SimNode::crash);
        scenario.west.nodes().forEach(SimNode::start);
      }
      scenario.world.runForMs(60_000);
    }
    scenario.heal();
    scenario.world.runForMs(15_000);

    scenario.call(scenario.inWest, payOut);

    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(0L, 90L);
  }

  @Test
  void aTaskThatCannotBeFinishedNeverStartsAgainWhileItIsRetried() {
    Request payOut = payOutUnheard(UNDER_ITS_OWN_KEY);
    confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 5));
    scenario.cluster.nodes().forEach(node -> node.process().pause(2 * DAY_MS));
    scenario.world.runForMs(2 * DAY_MS + 11 * 60_000);

    for (int day = 4; day <= 14; day += 2) {
      // Each shard's clock runs on, and no turn is spent on the wait.
      scenario.cluster.nodes().forEach(node -> node.process().pause(2 * 86_400_000L));
      scenario.world.runForMs(2 * 86_400_000L + 11 * 60_000);
      assertThat(scenario.call(scenario.inWest, payOut).getFirst().toString())
          .contains("part done");
    }

    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(5L, 90L);
  }

  @Test
  void aTaskIsFinishedAfterALongWaitInWhichItsReceiverHasMoved() {
    Request payOut = payOutUnheard(PAY_OUT);
    scenario.world.runForMs(35 * 60_000);
    confirmed(scenario.inWest, TreasuryRef.Requests.balance("far").withMoveHere());
    scenario.world.runForMs(35 * 60_000);

    assertThat(confirmed(scenario.inWest, payOut)).isEqualTo(90L);
    assertThat(balance("far")).isEqualTo(90);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stays", "restarts", "moves and returns"})
  void noSaveOfItsReceiverTakesAnAwaitedOutcomeForReleased(String receiver) {
    Request payOut = payOutUnheard(PAY_OUT);
    if (receiver.equals("restarts")) {
      scenario.east.nodes().forEach(SimNode::crash);
      scenario.east.nodes().forEach(SimNode::start);
      scenario.world.runForMs(15_000);
    } else if (receiver.equals("moves and returns")) {
      confirmed(scenario.inWest, TreasuryRef.Requests.balance("far").withMoveHere());
      confirmed(scenario.inEast, TreasuryRef.Requests.balance("far").withMoveHere());
    }
    confirmed(scenario.inEast, TreasuryRef.Requests.payOrUndo("other", "far"));
    save("far");
    scenario.world.runForMs(45 * 60_000);
    save("far");

    assertThat(confirmed(scenario.inWest, payOut)).isEqualTo(90L);
    assertThat(balance("far")).isEqualTo(95);
  }

  @Test
  void anUpdateIsNotAppliedAgainAfterAHiddenOutageOfWeeks() {
    Request payOut = payOutUnheard(PAY_OUT);
    hideAnOutageOfWeeks();

    assertThat(scenario.call(scenario.inWest, payOut).getFirst())
        .isInstanceOf(Answer.InDoubt.class);
    assertThat(balance("far")).isEqualTo(90);
  }

  @Test
  void norDoesANestedTaskStartAgain() {
    confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 90));
    Request collect = TreasuryRef.Requests.collect("crown", "far").withIdempotencyKey("once");
    SimLinks.Cut noAnswers =
        (from, to) -> from.region().equals("east") && to.region().equals("west");
    scenario.cluster.links().add(noAnswers);
    scenario.call(scenario.inWest, collect);
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.world.runForMs(10_000);
    scenario.cluster.links().remove(noAnswers);
    hideAnOutageOfWeeks();
    confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 5));

    assertThat(scenario.call(scenario.inWest, collect).getFirst())
        .isInstanceOf(Answer.InDoubt.class);
    assertThat(balance("far")).isEqualTo(5);
  }

  @Test
  void anUpdateOfACopyIsMadeOnceThoughItsTaskIsRetriedLongAfterItsVerdict() {
    String register = scenario.inEast.caller().mintKey();
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append(register, 0, 0));
    scenario.partition();
    Request task = TreasuryRef.Requests.noteAndPay("crown", register).withIdempotencyKey("once");
    assertThat(scenario.call(scenario.inWest, task).getFirst()).isInstanceOf(Answer.InDoubt.class);
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.heal();
    scenario.world.runForMs(90 * 60_000);

    confirmed(scenario.inWest, task);
    assertThat(scenario.latestLog(register)).containsExactly(0L, 1L);
  }

  @Test
  void everyOutcomeThatATaskHasHeardIsForgottenInTheEnd() {
    String register = scenario.inEast.caller().mintKey();
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append(register, 0, 0));
    confirmed(scenario.inWest, payOutUnheard(PAY_OUT));
    scenario.partition();
    confirmed(
        scenario.inWest,
        TreasuryRef.Requests.noteInPassing("crown", register).withIdempotencyKey("note"));
    scenario.world.runForMs(5 * 60_000);
    scenario.heal();
    assertThat(outcomesOf(TreasuryType.INSTANCE.id(), "far")).isPositive();
    List.of("crown", "far").forEach(this::save);
    scenario.world.runForMs(60 * 60_000);
    List.of("crown", "far").forEach(this::save);

    assertThat(outcomesOf(TreasuryType.INSTANCE.id(), "far")).isZero();
    assertThat(outcomesOf(MultiProbeType.INSTANCE.id(), register)).isZero();
    // The crash took one release before a save had noted it.
    assertThat(outcomesOf(TreasuryType.INSTANCE.id(), "crown")).isOne();
    scenario.cluster.nodes().forEach(node -> node.process().pause(9 * DAY_MS));
    scenario.world.runForMs(9 * DAY_MS + 60_000);
    save("crown");
    scenario.world.runForMs(25 * 60_000);
    assertThat(outcomesOf(TreasuryType.INSTANCE.id(), "crown")).isZero();
  }

  @Test
  void andSoIsOneWhoseTaskWasNeverRetried() {
    payOutUnheard(PAY_OUT);
    hideAnOutageOfWeeks();

    assertThat(outcomesOf(TreasuryType.INSTANCE.id(), "far")).isZero();
  }

  @Test
  void andThePostmarkOfSuchATask() {
    payOutUnheard(UNDER_ITS_OWN_KEY);
    hideAnOutageOfWeeks();

    assertThat(outcomesOf(TreasuryType.INSTANCE.id(), "far")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void whatWasForgottenIsNotAppliedAgainAfterARestartOrAMove(boolean ownKey, boolean moves) {
    Request payOut = payOutUnheard(ownKey ? UNDER_ITS_OWN_KEY : PAY_OUT);
    hideAnOutageOfWeeks();
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);
    if (moves) {
      confirmed(scenario.inWest, TreasuryRef.Requests.balance("far").withMoveHere());
    }

    assertThat(scenario.call(scenario.inWest, payOut).getFirst())
        .isInstanceOf(Answer.InDoubt.class);
    assertThat(balance("far")).isEqualTo(90);
  }

  @Test
  void aTaskOfAnotherDayIsNotHeldUpByWhatWasForgotten() {
    payOutUnheard(PAY_OUT);
    hideAnOutageOfWeeks();
    confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 5));

    assertThat(confirmed(scenario.inWest, PAY_OUT.withIdempotencyKey("next"))).isEqualTo(5L);
  }

  private void restartWest() {
    scenario.crashWestAndUnmarkTasks();
    scenario.west.nodes().forEach(SimNode::start);
  }

  private void hideAnOutage() {
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.world.runForMs(35 * 60_000);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.west.nodes().forEach(node -> node.process().stepWallClock(-35 * 60_000));
    scenario.world.runForMs(15_000);
  }

  private void hideAnOutageOfWeeks() {
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(node -> node.process().pause(20 * DAY_MS));
    scenario.world.runForMs(20 * DAY_MS + 60_000);
    save("far");
    scenario.world.runForMs(24 * 60_000);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.west.nodes().forEach(node -> node.process().stepWallClock(-21 * DAY_MS));
    scenario.world.runForMs(15_000);
  }

  /** What a header holds is looked at only when it is saved. */
  private void save(String treasury) {
    confirmed(scenario.inEast, TreasuryRef.Requests.change(treasury, 0));
  }

  private long outcomesOf(int type, String key) {
    ActorId actor = ActorId.of(type, key);
    return TaskLogs.outcomesInHeader(scenario.west, actor)
        + TaskLogs.outcomesInHeader(scenario.east, actor)
        + Stream.of(scenario.west, scenario.east)
            .flatMap(it -> it.store().keys(actor.shard(), StoreKeys.memories(actor)).stream())
            .filter(it -> StoreKeys.isOutcome(it) || StoreKeys.callOfMemory(it).named())
            .count();
  }

  /** Leaves a task half done, with an update that the east has applied and never answered. */
  private Request payOutUnheard(Request task) {
    confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 90));
    Request payOut = task.withIdempotencyKey("once");
    SimLinks.Cut noAnswers =
        (from, to) -> from.region().equals("east") && to.region().equals("west");
    scenario.cluster.links().add(noAnswers);
    assertThat(scenario.call(scenario.inWest, payOut).getFirst())
        .isInstanceOf(Answer.InDoubt.class);
    scenario.crashWestAndUnmarkTasks();
    scenario.west.nodes().forEach(SimNode::start);
    scenario.cluster.links().remove(noAnswers);
    scenario.world.runForMs(15_000);
    return payOut;
  }

  private long balance(String key) {
    return (Long) confirmed(scenario.inWest, TreasuryRef.Requests.balance(key));
  }

  private Object confirmed(SimClient client, Request request) {
    Answer answer = scenario.call(client, request).getFirst();
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return ((TypedMethod<?>) request.method())
        .decode(Objects.requireNonNull(((Answer.Confirmed) answer).result()));
  }
}
