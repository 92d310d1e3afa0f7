package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Services;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.treasury.Courier.Customs;
import dev.tern.testkit.treasury.Courier.Form;
import dev.tern.testkit.treasury.Courier.Plan;
import dev.tern.testkit.treasury.CourierRef;
import dev.tern.testkit.treasury.CourierType;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An actor with many unfinished tasks moves to and fro. */
final class RoamingTasksTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private boolean open;

  @Test
  void itsEarlierStaysDoNotHoldThemUp() {
    Customs customs =
        _ -> {
          if (!open) {
            throw new IOException("closed");
          }
          return true;
        };
    scenario.deploy(
        new Catalog(
            List.of(CourierType.INSTANCE), List.of(), Services.NONE.with(Customs.class, customs)));
    for (int i = 0; i < 200; i++) {
      scenario
          .inWest
          .caller()
          .call(CourierRef.Requests.carry("c", Plan.of(Form.WORK_LEG)), _ -> {});
    }
    scenario.world.runForMs(1000);
    Request agree = CourierRef.Requests.agree("c");
    Request move =
        new Request(
            agree.method(), "c", agree.arguments(), agree.view(), null, Request.ANY_VERSION, true);
    for (int i = 0; i < 60; i++) {
      scenario.call(i % 2 == 0 ? scenario.inEast : scenario.inWest, move);
    }
    assertThat(scenario.taskMarks()).isGreaterThanOrEqualTo(200);

    open = true;
    scenario.world.runForMs(20_000);

    assertThat(scenario.taskMarks()).isZero();
  }
}
