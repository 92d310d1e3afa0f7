package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Services;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.Sight;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A task stops half-way, and its retry meets a world in which it would go another way. */
final class TaskReplayTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  /** What the tasks' service answers, one for each time that it is asked. */
  private final Deque<Long> outside = new ArrayDeque<>();

  private boolean heapIsFull;

  @BeforeEach
  void settleTheTreasuries() {
    Supplier<Long> service =
        () -> {
          if (heapIsFull) {
            throw new OutOfMemoryError("Java heap space");
          }
          return outside.remove();
        };
    scenario.deploy(
        new Catalog(
            List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE),
            List.of(),
            Services.NONE.with(Supplier.class, service)));
    confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 0));
    confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    assertThat(balance("far")).isZero();
  }

  @Test
  void aTaskThatRanOutOfMemoryIsNotRejectedForGood() {
    Request pay = TreasuryRef.Requests.payWhim("crown", "far").withIdempotencyKey("once");
    heapIsFull = true;
    assertThat(scenario.call(scenario.inWest, pay).getFirst()).isInstanceOf(Answer.InDoubt.class);

    heapIsFull = false;
    outside.add(7L);
    confirmed(scenario.inWest, pay);

    assertThat(balance("far")).isEqualTo(7);
  }

  @Test
  void branchesThatEndInAnotherOrderEachPayInOnce() {
    // Each payer is silent in turn, so in one round the retry hears them the other way round.
    SimRegion south = scenario.cluster.start(new RegionShape("south", 1, 1, 1, 1 << 20));
    SimClient inSouth = south.connect(CallerSettings.defaults());
    assertThat(scenario.cluster.awaitReady(20_000)).isTrue();
    scenario.world.runForMs(12_000);
    confirmed(inSouth, TreasuryRef.Requests.change("other", 0));
    assertThat(balance("other")).isZero();
    for (String silent : List.of("south", "east")) {
      Request levy =
          TreasuryRef.Requests.levy("crown", List.of("other", "far")).withIdempotencyKey(silent);
      SimLinks.Cut cut = (from, to) -> from.region().equals(silent) != to.region().equals(silent);
      scenario.cluster.links().add(cut);
      scenario.world.runForMs(3000);
      assertThat(scenario.call(scenario.inWest, levy).getFirst())
          .isInstanceOf(Answer.InDoubt.class);
      scenario.world.runForMs(3000);
      scenario.cluster.links().remove(cut);
      scenario.world.runForMs(10_000);
      confirmed(scenario.inWest, levy);
    }

    assertThat(List.of(balance("crown"), balance("other"), balance("far")))
        .containsExactly(60L, -20L, -40L);
  }

  @ParameterizedTest
  @CsvSource({"a crash, 0", "a short pause, 4000", "a pause that outlasts every outcome, 2400000"})
  void tasksUnderWayAtAHostThatIsReplacedArePaidOnce(String fault, long pauseMs) {
    SimRegion north = scenario.cluster.start(new RegionShape("north", 3, 1, 1, 1 << 20));
    SimClient client = north.connect(CallerSettings.defaults().withRetries(1500, 8, 100, false));
    assertThat(scenario.cluster.awaitReady(20_000)).isTrue();
    scenario.world.runForMs(15_000);
    Consumer<SimNode> strike =
        pauseMs == 0 ? SimNode::crash : node -> node.process().pause(pauseMs);
    List<List<String>> parties = new ArrayList<>();
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      List<String> keys = IntStream.range(0, 4).mapToObj(_ -> client.caller().mintKey()).toList();
      parties.add(keys);
      client
          .caller()
          .call(TreasuryRef.Requests.levy(keys.getFirst(), keys.subList(1, 4)), answers::add);
      if (i == 2000) {
        strike.accept(north.nodes().getLast());
      }
      scenario.world.runForMs(i % 50 == 0 ? 1 : 0);
    }
    scenario.world.runForMs(pauseMs + 20_000);

    assertThat(answers).as(fault).hasSize(3000).allMatch(Answer.Confirmed.class::isInstance);
    for (List<String> keys : parties) {
      assertThat(keys.stream().map(key -> confirmed(client, TreasuryRef.Requests.balance(key))))
          .containsExactly(60L, -10L, -20L, -30L);
    }
  }

  /** Fifteen books are more than one commit can hold. */
  @ParameterizedTest
  @ValueSource(ints = {2, 15})
  void aTaskThatReadsMuchBetweenTwoUpdatesIsFinishedByARetry(int books) {
    Request pay =
        TreasuryRef.Requests.payAfterAudit("crown", "far", books).withIdempotencyKey("once");
    stopHalfWay(pay);

    confirmed(scenario.inWest, pay);

    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(-1L, 1L);
  }

  @Test
  void aRetryMintsTheSameKey() {
    Request spinOff = TreasuryRef.Requests.spinOff("crown", "far").withIdempotencyKey("once");
    stopHalfWay(spinOff);

    Object key = confirmed(scenario.inEast, spinOff);

    for (String holder : List.of("crown", "far")) {
      assertThat(confirmed(scenario.inWest, TreasuryRef.Requests.subsidiaries(holder)))
          .isEqualTo(List.of(key));
    }
    assertThat(List.of(balance("crown"), balance((String) key))).containsExactly(-7L, 7L);
  }

  @Test
  void aRetryAfterItsActorHasMovedIsToldWhatTheFirstRunRead() {
    confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 90));
    Request payOut = TreasuryRef.Requests.payOutAll("crown", "far").withIdempotencyKey("once");
    stopHalfWay(payOut);
    assertThat(confirmed(scenario.inEast, TreasuryRef.Requests.balance("crown").withMoveHere()))
        .isEqualTo(0L);

    assertThat(confirmed(scenario.inEast, payOut)).isEqualTo(90L);

    assertThat(confirmed(scenario.inWest, payOut)).isEqualTo(90L);
    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(0L, 90L);
  }

  @Test
  void aMoveWaitsForATaskThatCouldNotGoOnElsewhere() {
    String register = scenario.inEast.caller().mintKey();
    scenario.call(scenario.inWest, MultiProbeRef.Requests.append(register, 0, 0));
    assertThat(confirmed(scenario.inEast, TreasuryRef.Requests.balance("crown"))).isEqualTo(0L);
    scenario.world.runForMs(3000);
    List<Answer> ofMove = new ArrayList<>();
    scenario
        .inEast
        .caller()
        .call(TreasuryRef.Requests.balance("crown").withMoveHere(), ofMove::add);

    confirmed(scenario.inWest, TreasuryRef.Requests.noteAndPay("crown", register));

    scenario.world.runForMs(2000);
    assertThat(ofMove).singleElement().isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.cluster.count(HostStats.Event.HANDOVER_TAKEN)).isEqualTo(1);
    assertThat(balance("crown")).isEqualTo(-1);
  }

  @Test
  void aTaskThatAsksForAMoveIsServedWhileItsActorRunsOtherTasks() {
    assertThat(taskWithMoveBeside(60, 50)).singleElement().isInstanceOf(Answer.Confirmed.class);
  }

  /** Each request for the actor meets one of them, and each has ended before the next request. */
  @Test
  void andIfThoseLeaveGaps() {
    assertThat(taskWithMoveBeside(4, 600)).singleElement().isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aTaskThatAsksForAMoveIsServedIfItsActorIsIdle() {
    assertThat(taskWithMoveBeside(0, 0)).singleElement().isInstanceOf(Answer.Confirmed.class);
  }

  /** The east moves the crown for a task, while the west starts others. */
  private List<Answer> taskWithMoveBeside(int otherTasks, int everyMs) {
    // A call over HTTP has this long.
    SimClient mover = scenario.east.connect(CallerSettings.defaults().withDeadlineMs(1500));
    String eastern = scenario.inEast.caller().mintKey();
    String western = scenario.inWest.caller().mintKey();
    scenario.call(scenario.inWest, MultiProbeRef.Requests.append(eastern, 0, 0));
    assertThat(confirmed(scenario.inEast, TreasuryRef.Requests.balance("crown"))).isEqualTo(0L);
    scenario.world.runForMs(3000);
    List<Answer> answers = new ArrayList<>();
    Request task = TreasuryRef.Requests.noteAndPay("crown", western);
    mover.caller().call(task.withMoveHere(), answers::add);
    for (int i = 0; i < otherTasks; i++) {
      scenario.inWest.caller().call(TreasuryRef.Requests.noteAndPay("crown", eastern), _ -> {});
      scenario.world.runForMs(everyMs);
    }
    scenario.world.runForMs(2000);
    return answers;
  }

  @Test
  void aRetryIsToldWhatBlockingWorkGaveTheFirstRun() {
    outside.addAll(List.of(3L, 4L, 5L, 6L, 7L, 8L));
    Request pay = TreasuryRef.Requests.payQuote("crown", "far").withIdempotencyKey("once");
    stopHalfWay(pay);

    assertThat(confirmed(scenario.inWest, pay)).isEqualTo(3L);

    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(-3L, 3L);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 4})
  void aRetryThatWouldMakeFewerOrOtherCallsIsToldSoAndMakesNone(long laterSum) {
    outside.add(3L);
    IntStream.range(0, 20).forEach(_ -> outside.add(laterSum));
    Request pay = TreasuryRef.Requests.payWhim("crown", "far").withIdempotencyKey("once");
    stopHalfWay(pay);

    assertThat(scenario.call(scenario.inWest, pay).getFirst())
        .isInstanceOfSatisfying(
            Answer.InDoubt.class, it -> assertThat(it.reason()).contains("the same calls"));

    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(-3L, 0L);
  }

  @Test
  void norDoesItDoWorkThatHasTakenThePlaceOfARejectedRead() {
    outside.add(3L);
    IntStream.range(0, 20).forEach(_ -> outside.add(0L));
    Request pay = TreasuryRef.Requests.workOnAWhim("crown", "far").withIdempotencyKey("once");
    stopHalfWay(pay);

    assertThat(scenario.call(scenario.inWest, pay).getFirst())
        .isInstanceOfSatisfying(
            Answer.InDoubt.class, it -> assertThat(it.reason()).contains("the same calls"));

    assertThat(scenario.cluster.count(HostStats.Event.TASK_WORK_REDONE)).isZero();
    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(-1L, 0L);
  }

  @Test
  void anUpdateThatWasOnlyEverRefusedIsMadeHoweverLateTheRetry() {
    confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 90));
    Request payOut = TreasuryRef.Requests.payOutAll("crown", "far").withIdempotencyKey("once");
    stopHalfWay(payOut);
    scenario.world.runForMs(45 * 60_000);

    assertThat(confirmed(scenario.inWest, payOut)).isEqualTo(90L);

    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(0L, 90L);
  }

  @Test
  void aBranchThatWasAnsweredIsNotAskedAgainAfterALongCut() {
    confirmed(scenario.inWest, TreasuryRef.Requests.change("near", 0));
    Request levy =
        TreasuryRef.Requests.levy("crown", List.of("near", "far")).withIdempotencyKey("once");
    stopHalfWay(levy);
    scenario.world.runForMs(45 * 60_000);

    confirmed(scenario.inWest, levy);

    assertThat(List.of(balance("crown"), balance("near"), balance("far")))
        .containsExactly(30L, -10L, -20L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 25})
  void aTaskThatAwaitsAVerdictGoesOnAfterItsActorHasMoved(int minutes) {
    SimRegion south = scenario.cluster.start(new RegionShape("south", 1, 1, 1, 1 << 20));
    SimClient inSouth = south.connect(CallerSettings.defaults());
    assertThat(scenario.cluster.awaitReady(20_000)).isTrue();
    scenario.world.runForMs(12_000);
    String register = scenario.inEast.caller().mintKey();
    scenario.call(scenario.inWest, MultiProbeRef.Requests.append(register, 0, 0));
    confirmed(inSouth, TreasuryRef.Requests.balance("crown"));
    SimLinks.Cut cut = (from, to) -> from.region().equals("east") != to.region().equals("east");
    scenario.cluster.links().add(cut);
    Request task = TreasuryRef.Requests.noteAndPay("crown", register).withIdempotencyKey("once");
    assertThat(scenario.call(scenario.inWest, task).getFirst()).isInstanceOf(Answer.InDoubt.class);
    scenario.call(inSouth, TreasuryRef.Requests.balance("crown").withMoveHere());
    confirmed(inSouth, TreasuryRef.Requests.balance("crown").withMoveHere());
    for (int minute = 0; minute < minutes; minute++) {
      assertThat(scenario.call(inSouth, task).getFirst()).isInstanceOf(Answer.InDoubt.class);
      scenario.world.runForMs(60_000);
    }
    scenario.cluster.links().remove(cut);
    scenario.world.runForMs(10_000);

    confirmed(inSouth, task);

    assertThat(scenario.cluster.count(HostStats.Event.HANDOVER_TAKEN)).isEqualTo(1);
    assertThat(balance("crown")).isEqualTo(-1);
    Request look = MultiProbeRef.Requests.look(register).withView(View.LATEST);
    assertThat(((Sight) confirmed(inSouth, look)).log()).containsExactly(0L, 1L);
  }

  @Test
  void aTaskCannotMakeUpForAnUpdateThatWasAppliedUnheard() {
    Request pay = TreasuryRef.Requests.payOrUndo("crown", "far").withIdempotencyKey("once");
    SimLinks.Cut noAnswers =
        (from, to) -> from.region().equals("east") && to.region().equals("west");
    scenario.cluster.links().add(noAnswers);
    scenario.call(scenario.inWest, pay);
    scenario.world.runForMs(5000);
    scenario.cluster.links().remove(noAnswers);
    scenario.world.runForMs(10_000);

    confirmed(scenario.inWest, pay);

    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(-5L, 5L);
  }

  /**
   * Runs the task while the east is cut off, and then has its host forget all but what it saved.
   */
  private void stopHalfWay(Request task) {
    scenario.partition();
    scenario.world.runForMs(3000);
    assertThat(scenario.call(scenario.inWest, task).getFirst()).isInstanceOf(Answer.InDoubt.class);
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.heal();
    scenario.world.runForMs(15_000);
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
