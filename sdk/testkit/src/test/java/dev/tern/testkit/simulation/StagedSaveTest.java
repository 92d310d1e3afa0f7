package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology;
import dev.tern.core.host.HostSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.store.Commit;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The state lives in the west and is updated from the east. Every save of it is staged. */
final class StagedSaveTest {
  private static final String KEY = "lobby";

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public HostSettings settings(HostSettings defaults) {
              return defaults.withThresholds(
                  new HostThresholds(4 << 20, 32 << 10, 60 << 10, 512, 1));
            }
          });
  private final int shard = ActorId.of(append(0).method().type().id(), KEY).shard();
  private final List<Answer> answers = new ArrayList<>();
  private long tags;

  StagedSaveTest() {
    scenario.settled(scenario.inWest, append(tags++));
    scenario.settled(scenario.inEast, append(tags++));
  }

  @Test
  void aStagedSaveIsReadBackAndLeavesNoPieces() {
    long stagedBefore = scenario.cluster.count(HostStats.Event.SNAPSHOT_STAGED);
    updateUntilStaging(scenario.west);
    scenario.world.runForMs(2000);

    assertThat(scenario.cluster.count(HostStats.Event.SNAPSHOT_STAGED) - stagedBefore)
        .as("by the sequencer and a copy; one with a large header saves a delta")
        .isGreaterThanOrEqualTo(2);
    assertThat(staging(scenario.west) || staging(scenario.east)).isFalse();
    restart(scenario.west);
    restart(scenario.east);
    assertAllConfirmedOnce();
  }

  @Test
  void thePiecesOfASequencerThatCrashedDoNotJoinTheNextSave() {
    updateUntilStaging(scenario.west);
    restart(scenario.west);
    updateUntilStaging(scenario.west);
    scenario.world.runForMs(2000);
    restart(scenario.west);

    assertAllConfirmedOnce();
  }

  /**
   * The state grows too much to be saved as a delta. The copy is cut off when it reads the save
   * back, so no push can mend it.
   */
  @Test
  void norDoThoseOfACopy() {
    scenario.inEast.caller().call(MultiProbeRef.Requests.append(KEY, tags++, 1000), answers::add);
    assertThat(scenario.world.runUntil(() -> staging(scenario.east), 2000)).isTrue();
    restart(scenario.east);
    scenario.partition();
    restart(scenario.east);

    Answer copied = scenario.settled(scenario.inEast, MultiProbeRef.Requests.look(KEY));
    assertThat(Objects.requireNonNull(HistoryRecorder.sight(copied)).log())
        .containsExactly(0L, 1L, 2L);
    scenario.heal();
    scenario.world.runForMs(5000);
    assertAllConfirmedOnce();
  }

  @Test
  void aCopyThatCrashesWhileStagingStillGivesItsVerdict() {
    updateUntilStaging(scenario.east);
    restart(scenario.east);

    assertAllConfirmedOnce();
  }

  @Test
  void aHandoverDoesNotWaitForStaging() {
    scenario.west.nodes().getFirst().requestLeave("east");
    while (scenario.cluster.count(HostStats.Event.HANDOVER_STARTED) == 0 && tags < 2000) {
      scenario.inEast.caller().call(append(tags++), answers::add);
      scenario.world.runForMs(50);
    }
    scenario.world.runForMs(20_000);

    assertThat(scenario.west.is(Topology.Standing.LEFT)).isTrue();
    assertAllConfirmedOnce();
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append(KEY, tag, 0);
  }

  private void updateUntilStaging(SimRegion region) {
    scenario.inEast.caller().call(append(tags++), answers::add);
    assertThat(scenario.world.runUntil(() -> staging(region), 2000)).isTrue();
  }

  private boolean staging(SimRegion region) {
    return region.store().peek(shard, Commit.stagingKey()).isPresent();
  }

  private void restart(SimRegion region) {
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
    assertThat(scenario.cluster.awaitReady(10_000)).isTrue();
    scenario.world.runForMs(10_000);
  }

  private void assertAllConfirmedOnce() {
    List<Long> all = LongStream.range(0, tags).boxed().toList();
    Answer copied = scenario.settled(scenario.inEast, MultiProbeRef.Requests.look(KEY));
    assertThat(Objects.requireNonNull(HistoryRecorder.sight(copied)).log()).isEqualTo(all);
    assertThat(scenario.latestLog(KEY)).isEqualTo(all);
    assertThat(answers).filteredOn(Answer.Confirmed.class::isInstance).hasSize((int) tags - 2);
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }
}
