package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A call that is no repeat gets a verdict, though clocks have gone back. */
final class ClocksSetBackTest {
  private static final long HOUR_MS = 3_600_000;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  /** As an HTTP caller dates its calls. */
  @Test
  @ExpectedToFail("KN28")
  void aCallThatARightClockDatedIsConfirmedAfterTheNodesWereLongAhead() {
    scenario.cluster.nodes().forEach(node -> node.process().stepWallClock(200 * HOUR_MS));
    scenario.world.runForMs(90_000);
    scenario.confirmed(
        scenario.inWest, SingleProbeRef.Requests.append("a", 1, 0).withIdempotencyKey("first"));
    scenario.world.runForMs(HOUR_MS);
    scenario.cluster.nodes().forEach(node -> node.process().stepWallClock(-200 * HOUR_MS));
    scenario.world.runForMs(120_000);
    long trueMs = scenario.inWest.process().newLoop().wallMs();
    Request second =
        SingleProbeRef.Requests.append("a", 2, 0).withIdempotencyKey("second").withBornMs(trueMs);

    assertThat(scenario.settled(scenario.inWest, second)).isInstanceOf(Answer.Confirmed.class);
  }
}
