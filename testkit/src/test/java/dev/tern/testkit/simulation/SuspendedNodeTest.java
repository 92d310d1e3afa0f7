package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.Slumber;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import org.junit.jupiter.api.Test;

/** A node's machine wakes. Its steady clock has stood still, so only the wall clock shows it. */
final class SuspendedNodeTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void itPassesOnNoUpdateThatMayHaveLainInItsSockets() {
    Request keyed = SingleProbeRef.Requests.append("a", 2, 0).withIdempotencyKey("k");
    scenario.settled(scenario.inEast, SingleProbeRef.Requests.append("a", 1, 0));
    scenario.settled(scenario.inEast, keyed);
    scenario.world.runForMs(40 * 60_000);

    scenario.west.nodes().forEach(node -> node.process().stepWallClock(40 * 60_000));

    assertThat(scenario.settled(scenario.inWest, keyed)).isEqualTo(Slumber.JUST_ENDED);
    assertThat(scenario.settled(scenario.inWest, SingleProbeRef.Requests.append("a", 3, 0)))
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(3));
  }

  /** Its sender has long since gone, so nobody retries it. */
  @Test
  void norDoesItAcceptSuchAnUpdateOfAMultiInstanceActor() {
    Request keyed = MultiProbeRef.Requests.append("m", 1, 0).withIdempotencyKey("k");
    scenario.settled(scenario.inEast, keyed);
    scenario.world.runForMs(55 * 60_000);

    scenario.west.nodes().forEach(node -> node.process().stepWallClock(55 * 60_000));
    scenario.inWest.caller().call(keyed, _ -> {});
    scenario.world.runForMs(100);
    scenario.inWest.process().kill();
    scenario.world.runForMs(3000);

    assertThat(scenario.latestLog("m")).containsExactly(1L);
  }

  @Test
  void itGoesOnTakingTentativeUpdatesSinceItsClockMayOnlyHaveBeenSet() {
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 1, 0));

    scenario.west.nodes().forEach(node -> node.process().stepWallClock(40 * 60_000));

    assertThat(scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 2, 0)))
        .isInstanceOf(Answer.Confirmed.class);
  }
}
