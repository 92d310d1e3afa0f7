package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.directory.Topology;
import dev.tern.core.host.HostSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.HostThresholds;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A sequencer moves only when its region leaves, so seeds seldom meet one that is busy just then.
 */
final class OffloadedOrderingTest {
  private static final int ACTORS = 8;

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public HostSettings settings(HostSettings defaults) {
              return defaults.withThresholds(
                  new HostThresholds(4 << 20, 1, 1, 1, HostThresholds.DEFAULTS.stagedPieceBytes()));
            }
          });

  @Test
  void orderingThatAHandoverCutsShortLeavesNothingBehind() {
    for (int actor = 0; actor < ACTORS; actor++) {
      scenario.call(scenario.inWest, MultiProbeRef.Requests.append("k" + actor, 0, 0));
      scenario.world.runForMs(1000);
      scenario.call(scenario.inEast, MultiProbeRef.Requests.look("k" + actor));
    }

    long tags = 1;
    for (; tags < 400; tags++) {
      for (int actor = 0; actor < ACTORS; actor++) {
        scenario.inEast.caller().call(MultiProbeRef.Requests.append("k" + actor, tags, 0), _ -> {});
      }
      if (tags == 50) {
        scenario.west.nodes().getFirst().requestLeave("east");
      }
      scenario.world.runForMs(7);
    }
    assertThat(scenario.cluster.count(HostStats.Event.HANDOVER_STARTED)).isEqualTo(ACTORS);
    scenario.world.runForMs(20_000);

    assertThat(scenario.west.is(Topology.Standing.LEFT)).isTrue();
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
    for (int actor = 0; actor < ACTORS; actor++) {
      List<Answer> latest =
          scenario.call(
              scenario.inEast, MultiProbeRef.Requests.look("k" + actor).withView(View.LATEST));
      assertThat(Objects.requireNonNull(HistoryRecorder.sight(latest.getFirst())).log())
          .isEqualTo(LongStream.range(0, tags).boxed().toList());
    }
  }
}
