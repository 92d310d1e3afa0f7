package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.host.HostSettings;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LeaseTest {
  private static final Wiring LEASED =
      new Wiring() {
        @Override
        public HostSettings settings(HostSettings defaults) {
          return defaults.withLeaseMs(500);
        }
      };

  @Test
  void aLeasedReadSkipsTheStoreButNeverShowsAnUnconfirmedUpdate() {
    Scenario scenario = new Scenario(LEASED);
    scenario.call(scenario.inWest, SingleProbeRef.Requests.append("s", 1, 0));
    scenario.west.store().slowDown(1000);
    List<Answer> answers = new ArrayList<>();

    scenario.inWest.caller().call(SingleProbeRef.Requests.look("s"), answers::add);
    scenario.world.runForMs(30);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);

    scenario.inWest.caller().call(SingleProbeRef.Requests.append("s", 2, 0), _ -> {});
    scenario.world.runForMs(10);
    scenario.inWest.caller().call(SingleProbeRef.Requests.look("s"), answers::add);
    scenario.world.runForMs(10);
    assertThat(answers).hasSize(1);
  }

  @Test
  void aNewOwnerConfirmsNothingWhileTheLastOneMayStillServeReads() {
    long leaseMs = 20_000;
    Scenario scenario =
        new Scenario(
            new Wiring() {
              @Override
              public HostSettings settings(HostSettings defaults) {
                return defaults.withLeaseMs(leaseMs);
              }
            });
    long leasedAtMs = scenario.world.millis();
    assertThat(scenario.call(scenario.inWest, SingleProbeRef.Requests.append("s", 1, 0)))
        .hasExactlyElementsOfTypes(Answer.Confirmed.class);

    scenario.west.nodes().getFirst().crash();
    scenario.west.nodes().getFirst().start();
    Answer answer;
    do {
      answer = scenario.call(scenario.inWest, SingleProbeRef.Requests.append("s", 2, 0)).getFirst();
    } while (!(answer instanceof Answer.Confirmed) && scenario.world.millis() < 3 * leaseMs);

    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.world.millis() - leasedAtMs).isGreaterThan(leaseMs);
  }

  @Test
  void everyPromiseHoldsUnderFaults() {
    SeedBatch campaign = SeedBatch.run(seed -> new Simulation(seed, LEASED), 1, 100, 2, _ -> {});

    assertThat(campaign.failures()).extracting(it -> it.seed() + ": " + it.failure()).isEmpty();
  }
}
