package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Services;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.task.StuckTask;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.Bank;
import dev.tern.testkit.treasury.KioskRef;
import dev.tern.testkit.treasury.KioskType;
import dev.tern.testkit.treasury.TellerRef;
import dev.tern.testkit.treasury.TellerType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A task has taken gold in the west, and its caller never asks again. */
final class UnattendedTaskTest {
  /** So long that a mark cannot hold it. */
  private static final String FAR = "far".repeat(300);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private boolean bankIsDown;
  private boolean askingEndsTheNode;
  private int asked;
  private long whim = 1;

  @BeforeEach
  void settleTheTreasuries() {
    Bank bank =
        () -> {
          asked++;
          if (askingEndsTheNode) {
            scenario.west.nodes().forEach(SimNode::crash);
            scenario.world.after(
                3000 * World.MS, () -> scenario.west.nodes().forEach(SimNode::start));
          }
          if (bankIsDown) {
            throw new IOException("the bank is down");
          }
          return "paid";
        };
    Supplier<Long> whims = () -> whim;
    scenario.deploy(
        new Catalog(
            List.of(
                TreasuryType.INSTANCE,
                TellerType.INSTANCE,
                KioskType.INSTANCE,
                MultiProbeType.INSTANCE),
            List.of(),
            Services.NONE.with(Bank.class, bank).with(Supplier.class, whims)));
    scenario.confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 0));
    scenario.confirmed(scenario.inWest, TellerRef.Requests.deposit("crown", 0));
    scenario.settled(scenario.inWest, KioskRef.Requests.pay("crown", "crown", 0));
    for (String key : List.of("far", FAR)) {
      scenario.confirmed(scenario.inEast, TreasuryRef.Requests.change(key, 0));
      assertThat(balance(scenario.inWest, key)).isZero();
    }
  }

  static Stream<Request> tasks() {
    return Stream.of("far", FAR)
        .flatMap(
            to ->
                Stream.of(
                    TreasuryRef.Requests.paySlowly("crown", to, 0),
                    KioskRef.Requests.pay("crown", to, 0)))
        .flatMap(it -> Stream.of(it, it.withIdempotencyKey("once")));
  }

  @ParameterizedTest
  @MethodSource("tasks")
  void itEndsAfterACut(Request task) {
    stopHalfWay(task);
    scenario.world.runForMs(120_000);
    scenario.heal();

    assertPaid(scenario.inWest, 1);
  }

  @ParameterizedTest
  @MethodSource("tasks")
  void andAfterACrash(Request task) {
    stopHalfWay(task);
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.heal();
    scenario.west.nodes().forEach(SimNode::start);

    assertPaid(scenario.inWest, 1);
  }

  static Stream<Request> tasksThatAskTheBank() {
    return Stream.of(
        TellerRef.Requests.payByBank("crown", "far"),
        KioskRef.Requests.payByBank("crown", "far"),
        KioskRef.Requests.payByBank("crown", FAR));
  }

  @ParameterizedTest
  @MethodSource("tasksThatAskTheBank")
  void andAfterItsRegionHasLeft(Request task) {
    bankIsDown = true;
    assertThat(scenario.settled(scenario.inWest, task)).isInstanceOf(Answer.InDoubt.class);

    scenario.west.nodes().getFirst().requestLeave("east");
    assertThat(scenario.world.runUntil(() -> scenario.west.is(Standing.LEFT), 60_000)).isTrue();
    scenario.west.destroy();
    bankIsDown = false;

    assertPaid(scenario.inEast, 1);
  }

  @Test
  void andAfterItsActorHasMovedAwayAndBack() {
    bankIsDown = true;
    scenario.settled(scenario.inWest, TellerRef.Requests.payByBank("crown", "far"));

    for (SimClient mover : List.of(scenario.inEast, scenario.inWest, scenario.inEast)) {
      scenario.settled(mover, TellerRef.Requests.deposit("crown", 0).withMoveHere());
      assertThat(scenario.taskMarks()).isOne();
    }
    bankIsDown = false;

    assertPaid(scenario.inWest, 1);
    scenario.settled(scenario.inWest, TellerRef.Requests.deposit("crown", 0).withMoveHere());
    assertPaid(scenario.inWest, 1);
  }

  @Test
  void aLaterTaskOfItsClientDoesNotCutItOff() {
    bankIsDown = true;
    send(TellerRef.Requests.payByBank("crown", "far"), 5);
    assertThat(send(TellerRef.Requests.pay("crown", "far", 0), 6))
        .isInstanceOf(Answer.Confirmed.class);
    bankIsDown = false;

    assertPaid(scenario.inWest, 2);
  }

  @Test
  void norDoesOneThatOvertookIt() {
    send(TellerRef.Requests.pay("crown", "far", 0), 6);
    send(TellerRef.Requests.pay("crown", "far", 0), 5);

    assertPaid(scenario.inWest, 2);
  }

  @Test
  void norDoOtherCallsUnderItsKey() {
    Request task = TreasuryRef.Requests.paySlowly("crown", "far", 0).withIdempotencyKey("once");
    Request update = TreasuryRef.Requests.change("crown", 0).withIdempotencyKey("once");
    stopHalfWay(task);
    Request other = TreasuryRef.Requests.payWhim("crown", "far").withIdempotencyKey("once");
    assertThat(scenario.settled(scenario.inWest, other)).isInstanceOf(Answer.Invalid.class);
    assertThat(scenario.confirmed(scenario.inWest, update)).isEqualTo(0L);
    scenario.heal();

    assertPaid(scenario.inWest, 1);
    assertThat(scenario.confirmed(scenario.inWest, task)).isEqualTo(-1L);
    assertThat(scenario.confirmed(scenario.inWest, update)).isEqualTo(0L);
    assertPaid(scenario.inWest, 1);
  }

  @Test
  void norARetryThatBringsNoFloor() {
    bankIsDown = true;
    Request task = TellerRef.Requests.payByBank("crown", "far");
    send(task, 5);
    scenario.inWest.caller().call(task, CallId.numbered(7, 5), 0, _ -> {});
    bankIsDown = false;

    assertPaid(scenario.inWest, 1);
  }

  @Test
  void aRetryDaysLaterIsToldHowItEnded() {
    Request task = TreasuryRef.Requests.paySlowly("crown", "far", 0).withIdempotencyKey("once");
    stopHalfWay(task);
    scenario.heal();
    assertPaid(scenario.inWest, 1);
    scenario.cluster.nodes().forEach(node -> node.process().pause(2 * 86_400_000L));
    scenario.world.runForMs(2 * 86_400_000L + 11 * 60_000);

    assertThat(scenario.confirmed(scenario.inWest, task)).isEqualTo(-1L);
    assertPaid(scenario.inWest, 1);
  }

  @Test
  void oneWhoseWorkKeepsFailingIsListedUntilThatPasses() {
    bankIsDown = true;
    scenario.settled(scenario.inWest, TellerRef.Requests.payByBank("crown", "far"));
    scenario.world.runForMs(10 * 60_000);

    assertThat(stuck()).singleElement().matches(it -> it.reason().contains("blocking work"));
    assertThat(asked).isLessThan(15);
    bankIsDown = false;
    scenario.world.runForMs(5 * 60_000);
    assertPaid(scenario.inWest, 1);
  }

  @Test
  void oneWhoseWorkEndsItsNodeLeavesTimeForARestartAndIsSoonListed() {
    askingEndsTheNode = true;
    scenario.inWest.caller().call(TellerRef.Requests.payByBank("crown", "far"), _ -> {});
    scenario.world.runForMs(15_000);
    assertThat(asked).isOne();
    scenario.world.runForMs(120_000);

    assertThat(asked).isEqualTo(3);
    assertThat(stuck()).singleElement().matches(it -> it.reason().contains("host has ended"));
    askingEndsTheNode = false;
    scenario.world.runForMs(5 * 60_000);
    assertPaid(scenario.inWest, 1);
  }

  @Test
  void oneWhoseWorkHasEndedIsNotHeldUpByACrash() {
    stopHalfWay(TellerRef.Requests.payByBank("crown", "far"));
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.heal();
    scenario.west.nodes().forEach(SimNode::start);
    scenario.world.runForMs(14_000);

    assertThat(scenario.taskMarks()).isZero();
  }

  @Test
  void oneThatWouldGoAnotherWayIsListedThroughACrashUntilItIsDropped() {
    stopHalfWay(TreasuryRef.Requests.payWhim("crown", "far"));
    whim = 2;
    scenario.heal();
    scenario.world.runForMs(120_000);
    String id = stuck().getFirst().id();
    restartWest();

    assertThat(stuck())
        .singleElement()
        .matches(it -> it.id().equals(id) && it.reason().contains("the same calls"));
    scenario.west.nodes().forEach(node -> node.dropStuckTask(id));
    scenario.world.runForMs(1000);
    whim = 1;
    restartWest();

    assertThat(stuck()).isEmpty();
    assertThat(scenario.taskMarks()).isZero();
    assertThat(balance(scenario.inWest, "far")).isZero();
  }

  @Test
  void oneThatWaitsForWeeksIsListedAndNeverRunsAnew() {
    scenario
        .cluster
        .links()
        .add((from, to) -> from.region().equals("east") && to.region().equals("west"));
    scenario.call(scenario.inWest, TreasuryRef.Requests.paySlowly("crown", "far", 0));
    scenario.world.runForMs(20 * 60_000);
    assertThat(scenario.taskMarks()).isOne();

    scenario.cluster.nodes().forEach(node -> node.process().pause(20 * 86_400_000L));
    scenario.world.runForMs(20 * 86_400_000L + 25 * 60_000);

    assertThat(stuck()).hasSize(1);
    assertThat(balance(scenario.inWest, "crown")).isEqualTo(-1);
    assertThat(balance(scenario.inEast, "far")).isEqualTo(1);
  }

  /** As if no host had had its method for a week. */
  @Test
  void norDoesOneWhoseLogHasExpired() {
    stopHalfWay(TreasuryRef.Requests.paySlowly("crown", "far", 0));
    scenario.west.nodes().forEach(SimNode::crash);
    ActorId crown = ActorId.of(TreasuryType.INSTANCE.id(), "crown");
    SimStore store = scenario.west.store();
    store
        .keys(crown.shard(), StoreKeys.memories(crown))
        .forEach(it -> store.remove(crown.shard(), it));
    scenario.heal();
    restartWest();

    assertThat(stuck()).singleElement().matches(it -> it.reason().contains("log has expired"));
    assertThat(balance(scenario.inWest, "crown")).isEqualTo(-1);
  }

  @Test
  void oneThatOnlyReadsIsNeverMarked() {
    scenario.partition();
    scenario.inWest.caller().call(TellerRef.Requests.peek("crown", "far"), _ -> {});

    for (int i = 0; i < 30; i++) {
      scenario.world.runForMs(100);
      assertThat(scenario.taskMarks()).isZero();
    }
    assertThat(scenario.cluster.count(HostStats.Event.TASK_RUN_BY_SHARD)).isZero();
  }

  private void restartWest() {
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.world.runForMs(30_000);
  }

  private Answer send(Request task, long number) {
    List<Answer> answers = new ArrayList<>();
    scenario.inWest.caller().call(task, CallId.numbered(7, number), number, answers::add);
    scenario.world.runForMs(2000);
    return answers.getFirst();
  }

  private void stopHalfWay(Request task) {
    scenario.partition();
    scenario.world.runForMs(3000);
    assertThat(scenario.settled(scenario.inWest, task)).isInstanceOf(Answer.InDoubt.class);
    assertThat(balance(scenario.inWest, "crown")).isNegative();
  }

  private void assertPaid(SimClient reader, long gold) {
    scenario.world.runForMs(45_000);
    assertThat(balance(reader, "crown")).isEqualTo(-gold);
    assertThat(balance(reader, "far") + balance(reader, FAR)).isEqualTo(gold);
    assertThat(scenario.taskMarks()).isZero();
    assertThat(stuck()).isEmpty();
  }

  private List<StuckTask> stuck() {
    return scenario.cluster.nodes().stream().flatMap(it -> it.stuckTasks().stream()).toList();
  }

  private long balance(SimClient reader, String key) {
    return (Long) scenario.confirmed(reader, TreasuryRef.Requests.balance(key));
  }
}
