package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.ClientUpkeep;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A player's client keeps its own questions within the bound that a node has for them. */
final class PacedClientTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void andStillHearsEveryVerdictFromAHostThatDoesNotKnowIt() {
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 0, 0));
    scenario.inEast.caller().paceUpkeep();
    scenario.partition();
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 1; i <= 1000; i++) {
      calls.add(
          scenario.call(
              scenario.inEast,
              MultiProbeRef.Requests.append("m", i, 0).withIdempotencyKey("k" + i)));
    }
    long before = scenario.cluster.count(HostStats.Event.CALL);

    scenario.world.runForMs(20_000);

    assertThat(scenario.cluster.count(HostStats.Event.CALL) - before)
        .isBetween(1000L, 20L * ClientUpkeep.QUESTIONS.aSecond());
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.heal();
    scenario.world.runForMs(60_000);
    assertThat(calls).allMatch(it -> it.getLast() instanceof Answer.Confirmed);
  }
}
