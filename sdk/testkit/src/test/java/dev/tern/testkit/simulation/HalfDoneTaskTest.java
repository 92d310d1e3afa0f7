package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Rejected;
import dev.tern.api.Services;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.Limits;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.Bank;
import dev.tern.testkit.treasury.Teller;
import dev.tern.testkit.treasury.TellerRef;
import dev.tern.testkit.treasury.TellerType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With no fault, a task that has made an update comes to an end, and does not deny that update. */
final class HalfDoneTaskTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @BeforeEach
  void settleTheTreasury() {
    Bank bank =
        () -> {
          throw new Rejected("declined");
        };
    scenario.deploy(
        new Catalog(
            List.of(TreasuryType.INSTANCE, TellerType.INSTANCE, MultiProbeType.INSTANCE),
            List.of(),
            Services.NONE.with(Bank.class, bank)));
    scenario.confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 0));
  }

  @Test
  void aResultThatIsTooLargeRejectsTheTaskAndSaysThatItsUpdatesStand() {
    Answer last = retry(TellerRef.Requests.chargeForStatement("crown", Limits.RESULT_BYTES + 1));

    assertThat(balance()).isEqualTo(-1);
    assertThat(last)
        .isInstanceOfSatisfying(
            Answer.Rejected.class, it -> assertThat(it.reason()).contains("updates stand"));
  }

  @Test
  void aTaskGoesOnFromTwoRejectionsThatItCaughtSideBySide() {
    retry(TellerRef.Requests.askTwiceAndRefund("crown"));

    assertThat(balance()).isZero();
  }

  @Test
  void aTaskIsToldThatAKeyNamesNoRegion() {
    retry(TreasuryRef.Requests.payOrUndo("crown", "~9~bob"));

    assertThat(balance()).isZero();
  }

  @Test
  void aTaskDoesNotRefundAnUpdateWhoseResultItsBuildCannotRead() {
    Request task = TellerRef.Requests.depositOrRefund("crown", "other");
    Teller.STRICT.set(true);
    try {
      assertThat(retry(task))
          .isInstanceOfSatisfying(
              Answer.InDoubt.class, it -> assertThat(it.reason()).contains("cannot read"));
    } finally {
      Teller.STRICT.set(false);
    }

    assertThat(retry(task)).isInstanceOf(Answer.Confirmed.class);
    assertThat(balance()).isEqualTo(-1);
  }

  @Test
  void suchATaskStaysListedWhileNoBuildCanReadTheResult() {
    Teller.STRICT.set(true);
    try {
      scenario.call(scenario.inWest, TellerRef.Requests.depositOrRefund("crown", "other"));
      scenario.world.runForMs(20 * 60_000);
    } finally {
      Teller.STRICT.set(false);
    }

    assertThat(scenario.west.nodes().getFirst().stuckTasks())
        .singleElement()
        .matches(it -> it.reason().contains("cannot read"));
    assertThat(balance()).isEqualTo(-1);
  }

  /** Sends a task three times under one key, and returns the last answer. */
  private Answer retry(Request task) {
    Request once = task.withIdempotencyKey("once");
    for (int i = 0; i < 2; i++) {
      scenario.call(scenario.inWest, once);
      scenario.world.runForMs(5000);
    }
    return scenario.call(scenario.inWest, once).getLast();
  }

  private long balance() {
    return (Long) scenario.confirmed(scenario.inWest, TreasuryRef.Requests.balance("crown"));
  }
}
