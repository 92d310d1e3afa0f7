package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.data.StateQuery;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import org.junit.jupiter.api.Test;

final class InspectedActorTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void anOperatorsLookAcrossACutIsNotCountedAmongRefusedCalls() {
    scenario.settled(scenario.inWest, SingleProbeRef.Requests.append("s", 1, 0));
    scenario.partition();
    long before = scenario.cluster.count(HostStats.Event.CALL_REFUSED);
    StateQuery get = new StateQuery(SingleProbeType.INSTANCE, StateQuery.GET);

    Answer answer =
        scenario.settled(scenario.inEast, Request.of(get, "s", new byte[0]).withView(View.LATEST));

    assertThat(answer).isInstanceOf(Answer.Refused.class);
    assertThat(scenario.cluster.count(HostStats.Event.CALL_REFUSED)).isEqualTo(before);
  }
}
