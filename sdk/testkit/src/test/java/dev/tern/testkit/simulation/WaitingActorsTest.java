package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef.Requests;
import org.junit.jupiter.api.Test;

/** What a copy and a sequencer cost their hosts while they only wait for each other. */
final class WaitingActorsTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void theyAreVisitedAFewTimesASecondAndGoOnOnceTheCutHeals() {
    String guild = scenario.inEast.caller().mintKey();
    scenario.settled(scenario.inWest, Requests.append(guild, 0, 0));
    scenario.partition();
    scenario.call(scenario.inEast, Requests.append(guild, 1, 0));
    scenario.call(scenario.inWest, Requests.append(guild, 2, 0));
    long before = scenario.cluster.count(HostStats.Event.ACTOR_VISITED);
    scenario.world.runForMs(10_000);

    assertThat(scenario.cluster.count(HostStats.Event.ACTOR_VISITED) - before).isBetween(40L, 100L);

    scenario.heal();
    scenario.world.runForMs(3000);
    assertThat(scenario.latestLog(guild)).containsExactly(0L, 1L, 2L);
  }
}
