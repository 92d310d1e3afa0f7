package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.CallId;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Updates such as tasks relay reach a region all through its leave, and no answer is heard. Long
 * afterwards each is repeated through the heir, as a task's retry would.
 */
final class LastRelaysTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final String register = scenario.inEast.caller().mintKey();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachIsAppliedOnce(boolean keyOfItsOwn) {
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append(register, 0, 0));
    scenario.west.nodes().getFirst().requestLeave("east");
    long sent = 0;
    while (!scenario.west.is(Standing.LEFT) && sent < 1000) {
      send(scenario.inWest, ++sent, keyOfItsOwn, false);
      scenario.world.runForMs(100);
    }
    assertThat(scenario.west.is(Standing.LEFT)).isTrue();
    scenario.world.runForMs(60 * 60_000);

    for (long number = 1; number <= sent; number++) {
      send(scenario.inEast, number, keyOfItsOwn, true);
      scenario.world.runForMs(100);
    }

    assertThat(scenario.latestLog(register))
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(0, sent).boxed().toList());
  }

  private void send(SimClient client, long number, boolean keyOfItsOwn, boolean doubtful) {
    CallId id = CallId.named("update" + number);
    client
        .region()
        .nodes()
        .getFirst()
        .callAsTask(
            MultiProbeRef.Requests.append(register, number, 0),
            keyOfItsOwn ? id : id.asAwaited(0),
            keyOfItsOwn ? TaskKeyStamp.insteadOf(id).asFloor(doubtful) : 0,
            _ -> {});
  }
}
