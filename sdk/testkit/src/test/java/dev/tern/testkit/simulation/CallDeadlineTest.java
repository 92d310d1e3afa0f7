package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.HostStats.Event;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host begins nothing for a caller that has given up. */
final class CallDeadlineTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SimClient hasty =
      scenario.west.connect(CallerSettings.defaults().withDeadlineMs(300));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatLayInItsSocketForTooLongDoesNotRun(boolean shared) {
    scenario.settled(scenario.inWest, append(shared, 1));
    assertThat(scenario.settled(hasty, append(shared, 2))).isInstanceOf(Answer.Confirmed.class);
    List<Answer> heard = new ArrayList<>();

    scenario.west.nodes().forEach(node -> node.process().pause(450));
    hasty.caller().call(append(shared, 3), heard::add);
    scenario.world.runForMs(3000);

    assertThat(heard).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    assertThat(nextVersion(shared)).isEqualTo(3);
  }

  @Test
  void norDoesOneThatWaitedInItsHostForTheDirectory() {
    SimClient client = scenario.east.connect(CallerSettings.defaults().withDeadlineMs(10));
    scenario.world.runForMs(1000);
    long calls = scenario.cluster.count(Event.CALL);

    client.caller().call(append(false, 1), _ -> {});
    scenario.world.runForMs(3000);

    assertThat(scenario.cluster.count(Event.CALL)).isGreaterThan(calls);
    assertThat(nextVersion(false)).isOne();
  }

  @Test
  void aCallerWhoseClockHasStoodStillIsServedAllTheSame() {
    SimClient client =
        scenario.west.connect(CallerSettings.defaults().withRetries(1000, 0, 0, false));
    scenario.world.runForMs(1000);
    scenario.settled(client, append(false, 1));

    client.process().suspend(2000);
    scenario.world.runForMs(2100);

    assertThat(scenario.settled(client, append(false, 2))).isInstanceOf(Answer.Confirmed.class);
  }

  private long nextVersion(boolean shared) {
    return ((Answer.Confirmed) scenario.settled(scenario.inWest, append(shared, 9))).version();
  }

  private static Request append(boolean shared, long tag) {
    return shared
        ? MultiProbeRef.Requests.append("k", tag, 0)
        : SingleProbeRef.Requests.append("k", tag, 0);
  }
}
