package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A task with no key outlasts its caller's deadline, and that caller goes on to other tasks. */
final class SlowTaskTest {
  /** About 20 s of blocking work. */
  private static final int SLOW = 400;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @BeforeEach
  void settleTheTreasuries() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
    scenario.confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 0));
    scenario.confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    assertThat(balance("far")).isZero();
  }

  @Test
  void itCarriesOnAfterLaterTasksHaveEnded() {
    assertThat(scenario.call(scenario.inWest, TreasuryRef.Requests.paySlowly("crown", "far", SLOW)))
        .singleElement()
        .isInstanceOf(Answer.InDoubt.class);

    for (int i = 0; i < 3; i++) {
      scenario.confirmed(scenario.inWest, TreasuryRef.Requests.paySlowly("crown", "far", 0));
    }
    scenario.world.runForMs(60_000);

    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(-4L, 4L);
  }

  @Test
  void andAfterOneThatBeganBesideItIsRetriedUnderAHigherFloor() {
    scenario.partition();
    scenario.world.runForMs(3000);
    assertThat(pay(3 * SLOW, 5, 5)).isInstanceOf(Answer.InDoubt.class);
    assertThat(pay(0, 6, 5)).isInstanceOf(Answer.InDoubt.class);
    scenario.heal();
    scenario.world.runForMs(15_000);

    assertThat(pay(0, 6, 6)).isInstanceOf(Answer.Confirmed.class);
    scenario.world.runForMs(120_000);

    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(-2L, 2L);
  }

  @Test
  void itWaitsForASlowTaskThatItCalls() {
    assertThat(balancesAfterTaskOf(SLOW)).containsExactly(-1L, 1L);
  }

  @Test
  void andForOneThatTakesOverAMinute() {
    assertThat(balancesAfterTaskOf(4 * SLOW)).containsExactly(-1L, 1L);
  }

  @Test
  void whichItDoesNotMakeStartOver() {
    assertThat(balancesAfterTaskOf(4 * SLOW).getLast()).isNotNegative();
    assertThat(scenario.cluster.count(HostStats.Event.TASK_RESUMED)).isZero();
  }

  private List<Long> balancesAfterTaskOf(int pieces) {
    scenario.call(scenario.inWest, TreasuryRef.Requests.payAfterTask("crown", "far", pieces));
    scenario.world.runForMs(200_000);
    return List.of(balance("crown"), balance("far"));
  }

  private Answer pay(int pieces, long number, long floor) {
    Request task = TreasuryRef.Requests.paySlowly("crown", "far", pieces);
    List<Answer> answers = new ArrayList<>();
    scenario.inWest.caller().call(task, CallId.numbered(77, number), floor, answers::add);
    scenario.world.runForMs(4000);
    return answers.getFirst();
  }

  private long balance(String key) {
    return (Long) scenario.confirmed(scenario.inWest, TreasuryRef.Requests.balance(key));
  }
}
