package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.KioskRef;
import dev.tern.testkit.treasury.KioskType;
import dev.tern.testkit.treasury.TellerRef;
import dev.tern.testkit.treasury.TellerType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A deleted actor begins no task, and ends those that it has begun. */
final class DeletedActorTaskTest {
  private static final Answer DELETED = new Answer.Rejected("the actor was deleted", false);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @BeforeEach
  void settleTheTreasuries() {
    scenario.deploy(
        new Catalog(
            List.of(
                TreasuryType.INSTANCE,
                TellerType.INSTANCE,
                KioskType.INSTANCE,
                MultiProbeType.INSTANCE)));
    scenario.confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 0));
    scenario.confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 0));
  }

  static Stream<Request> tasks() {
    return Stream.of(
            TellerRef.Requests.pay("crown", "far", 0), KioskRef.Requests.pay("crown", "far", 0))
        .flatMap(it -> Stream.of(it, it.withIdempotencyKey("once")));
  }

  /** The east has never had a copy of the kiosk. */
  @ParameterizedTest
  @MethodSource("tasks")
  void itsNewTaskIsRejectedThroughEveryRegion(Request task) {
    closeBoth();

    assertThat(scenario.settled(scenario.inWest, task)).isEqualTo(DELETED);
    assertThat(scenario.settled(scenario.inEast, task)).isEqualTo(DELETED);
    assertThat(balances()).containsExactly(0L, 0L);
  }

  @Test
  void aTaskThatHadEndedKeepsItsOutcome() {
    Request task = TellerRef.Requests.pay("crown", "far", 0).withIdempotencyKey("once");
    Answer first = scenario.settled(scenario.inWest, task);
    closeBoth();

    assertThat(scenario.settled(scenario.inWest, task))
        .isInstanceOf(Answer.Confirmed.class)
        .usingRecursiveComparison()
        .isEqualTo(first);
  }

  @Test
  void aTaskThatHadBegunGoesOn() {
    Request task = TellerRef.Requests.pay("crown", "far", 0).withIdempotencyKey("once");
    scenario.confirmed(scenario.inWest, TellerRef.Requests.deposit("crown", 0));
    scenario.partition();
    assertThat(scenario.settled(scenario.inWest, task)).isInstanceOf(Answer.InDoubt.class);
    scenario.confirmed(scenario.inWest, TellerRef.Requests.close("crown"));
    scenario.heal();
    scenario.world.runForMs(15_000);

    assertThat(scenario.settled(scenario.inWest, task)).isInstanceOf(Answer.Confirmed.class);
    assertThat(balances()).containsExactly(-1L, 1L);
  }

  private void closeBoth() {
    for (Request close :
        List.of(TellerRef.Requests.close("crown"), KioskRef.Requests.close("crown"))) {
      assertThat(scenario.settled(scenario.inWest, close)).isInstanceOf(Answer.Confirmed.class);
    }
  }

  private List<Object> balances() {
    return Stream.of("crown", "far")
        .map(key -> scenario.confirmed(scenario.inWest, TreasuryRef.Requests.balance(key)))
        .toList();
  }
}
