package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** During a cut, more tasks come to wait for the east than the west's host has room for. */
final class TaskBacklogTest {
  private static final int TASKS = 4000;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final List<Answer> answers = new ArrayList<>();
  private final List<String> payers = new ArrayList<>();

  @BeforeEach
  void cutTheEastOff() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
    scenario.confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    assertThat(scenario.confirmed(scenario.inWest, TreasuryRef.Requests.balance("far")))
        .isEqualTo(0L);
    for (int i = 0; i < 100; i++) {
      payers.add(scenario.inWest.caller().mintKey());
    }
    scenario.partition();
    scenario.world.runForMs(3000);
  }

  @Test
  void theRestAreRefusedAndNeverRun() {
    flood(i -> TreasuryRef.Requests.paySlowly(payers.get(i % 100), "far", 0));
    int begun = scenario.taskMarks();
    assertThat(begun).isBetween(TASKS / 2, TASKS - 100);
    assertThat(answers).filteredOn(Answer.Refused.class::isInstance).hasSize(TASKS - begun);

    assertAllEnd(begun);
    scenario.confirmed(scenario.inWest, localPayment());
  }

  @Test
  void oneActorLeavesRoomForTheOthers() {
    flood(_ -> TreasuryRef.Requests.paySlowly(payers.getLast(), "far", 0));

    assertThat(scenario.taskMarks()).isLessThan(TASKS);
    scenario.confirmed(scenario.inWest, localPayment());
  }

  @Test
  void thoseThatFillItCanStillCallTasks() {
    flood(i -> TreasuryRef.Requests.payAndCallTask(payers.get(i % 100), "far"));

    assertAllEnd(scenario.taskMarks());
  }

  private Request localPayment() {
    return TreasuryRef.Requests.paySlowly(payers.get(0), payers.get(1), 0);
  }

  private void flood(IntFunction<Request> tasks) {
    for (int i = 0; i < TASKS; i++) {
      scenario.inWest.caller().call(tasks.apply(i), answers::add);
      scenario.world.runForMs(1);
    }
    scenario.world.runForMs(3000);
  }

  private void assertAllEnd(long begun) {
    scenario.heal();
    scenario.world.runForMs(45_000);
    assertThat(scenario.taskMarks()).isZero();
    assertThat(scenario.confirmed(scenario.inWest, TreasuryRef.Requests.balance("far")))
        .isEqualTo(begun);
  }
}
