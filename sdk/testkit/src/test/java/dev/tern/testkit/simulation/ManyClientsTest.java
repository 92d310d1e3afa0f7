package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An actor that more clients call than its header has room for. */
final class ManyClientsTest {
  private static final int CLIENTS = 300;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void eachCallIsAppliedOnceThroughACrashAndMovesThereAndBack() {
    everyClientCalls(scenario.inWest, 1);
    scenario.deploy(Simulation.PROBES);
    everyClientCalls(scenario.inWest, 1);

    moveTo(scenario.inEast);
    everyClientCalls(scenario.inEast, 1);
    everyClientCalls(scenario.inEast, 2);

    moveTo(scenario.inWest);
    everyClientCalls(scenario.inWest, 2);
    for (int client = 1; client <= CLIENTS; client++) {
      assertThat(call(scenario.inWest, client, 1)).isInstanceOf(Answer.InDoubt.class);
    }
  }

  @Test
  void newClientsStayOutOfAFullHeaderAndCostNoRead() {
    everyClientCalls(scenario.inWest, 1);
    assertThat(scenario.cluster.count(HostStats.Event.CLIENT_ANNEXED)).isEqualTo(CLIENTS - 1);
    assertThat(scenario.cluster.count(HostStats.Event.OUTCOME_READ)).isZero();
  }

  /** Each client's call of that number gets the same version, whether it runs or is a repeat. */
  private void everyClientCalls(SimClient through, int number) {
    for (int client = 1; client <= CLIENTS; client++) {
      long version = (number - 1L) * CLIENTS + client;
      assertThat(call(through, client, number))
          .isInstanceOfSatisfying(
              Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(version));
    }
  }

  private void moveTo(SimClient region) {
    scenario.call(region, SingleProbeRef.Requests.look("s").withMoveHere());
    scenario.world.runForMs(2000);
  }

  private Answer call(SimClient through, long client, long number) {
    Request request = SingleProbeRef.Requests.append("s", number * CLIENTS + client, 0);
    List<Answer> answers = new ArrayList<>();
    through.caller().call(request, CallId.numbered(client, number), number, answers::add);
    scenario.world.runUntil(() -> !answers.isEmpty(), 2000);
    return answers.getFirst();
  }
}
