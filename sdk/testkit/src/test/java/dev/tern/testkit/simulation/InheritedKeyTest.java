package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The east has the sequencer. The west uses an idempotency key, and leaves it to the north. */
final class InheritedKeyTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  /** The sequencer may know the key too, but the heir would show the update twice until it said. */
  @Test
  void anHeirAnswersARepeatWithoutItsSequencer() {
    SimRegion north = scenario.cluster.start(new RegionShape("north", 1, 1, 1, 1 << 20));
    SimClient inNorth = north.connect(CallerSettings.defaults());
    scenario.world.runForMs(10_000);
    Request keyed = MultiProbeRef.Requests.append("m", 2, 0).withIdempotencyKey("k");
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.settled(inNorth, MultiProbeRef.Requests.look("m"));
    scenario.settled(scenario.inWest, keyed);
    scenario.west.nodes().getFirst().requestLeave("north");
    assertThat(scenario.world.runUntil(() -> scenario.west.is(Standing.LEFT), 60_000)).isTrue();
    scenario.world.runForMs(3000);
    scenario.partition();

    List<Answer> answers = scenario.call(inNorth, keyed);
    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(answers)
        .singleElement()
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(2));
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }
}
