package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A task's idempotency key is used for another method too. No call that had effects is invalid. */
final class TaskKeyTest {
  private static final String KEY = "order-1";

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final Request task = payOrder("another");
  private final Request update = TreasuryRef.Requests.change("crown", 10).withIdempotencyKey(KEY);

  @BeforeEach
  void settleTheTreasuries() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
    confirmed(TreasuryRef.Requests.change("crown", 0));
    scenario.confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    assertThat(balances()).containsExactly(0L, 0L);
  }

  @Test
  void aTaskThatGaveItsKeyToItsOwnUpdateGoesOnAfterACut() {
    stopHalfWay(payOrder(KEY));

    confirmed(payOrder(KEY));

    assertThat(balances()).containsExactly(-1L, 1L);
  }

  @Test
  void anUpdateThatTookTheKeyOfAnUnfinishedTaskKeepsItsOutcomeAndSoDoesTheTask() {
    stopHalfWay(task);
    confirmed(update);

    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(confirmed(task)).isEqualTo(-1L);
      assertThat(confirmed(update)).isEqualTo(-10L);
      scenario.confirmed(scenario.inEast, TreasuryRef.Requests.balance("crown").withMoveHere());
    }

    assertThat(balances()).containsExactly(9L, 1L);
  }

  @Test
  void suchATaskIsRememberedAfterTheUpdateIsForgotten() {
    stopHalfWay(task);
    confirmed(update);
    scenario.world.runForMs(19 * 60_000);
    confirmed(task);
    scenario.world.runForMs(14 * 60_000);

    confirmed(task);

    assertThat(balances()).containsExactly(9L, 1L);
  }

  @Test
  void aHalfDoneTaskIsNotInvalidWhileAnotherUnderItsKeyReadsTheLog() {
    stopHalfWay(task);
    Request other = TreasuryRef.Requests.payOutAll("crown", "far").withIdempotencyKey(KEY);
    List<Answer> ofOther = new ArrayList<>();

    scenario.inWest.caller().call(other, ofOther::add);
    confirmed(task);

    assertThat(ofOther).singleElement().isInstanceOf(Answer.Invalid.class);
    assertThat(balances()).containsExactly(-1L, 1L);
  }

  @Test
  void aTaskThatHasNotBegunIsInvalidUnderTheKeyOfAnUpdate() {
    confirmed(update);

    assertThat(scenario.call(scenario.inWest, task).getFirst()).isInstanceOf(Answer.Invalid.class);
    assertThat(balances()).containsExactly(10L, 0L);
  }

  @Test
  void andSoIsAnUpdateUnderThatOfAFinishedTask() {
    confirmed(task);

    assertThat(scenario.call(scenario.inWest, update).getFirst())
        .isInstanceOf(Answer.Invalid.class);
    assertThat(balances()).containsExactly(-1L, 1L);
  }

  private static Request payOrder(String innerKey) {
    return TreasuryRef.Requests.payOrder("crown", "far", innerKey).withIdempotencyKey(KEY);
  }

  private void stopHalfWay(Request request) {
    scenario.partition();
    scenario.world.runForMs(3000);
    assertThat(scenario.call(scenario.inWest, request).getFirst())
        .isInstanceOf(Answer.InDoubt.class);
    scenario.world.runForMs(5000);
    scenario.crashWestAndUnmarkTasks();
    scenario.west.nodes().forEach(SimNode::start);
    scenario.heal();
    scenario.world.runForMs(15_000);
  }

  private List<Object> balances() {
    return List.of(
        confirmed(TreasuryRef.Requests.balance("crown")),
        confirmed(TreasuryRef.Requests.balance("far")));
  }

  private Object confirmed(Request request) {
    return scenario.confirmed(scenario.inWest, request);
  }
}
