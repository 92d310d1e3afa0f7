package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef.Requests;
import dev.tern.testkit.probe.SingleProbeType;
import org.junit.jupiter.api.Test;

final class OutcomeReleaseTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void theUpdatesOfAPromptTaskAreReleasedWithoutARead() {
    Answer answer =
        scenario.call(scenario.inWest, Requests.relay("match", 1, "player", "guild")).getLast();
    scenario.world.runForMs(2000);

    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.cluster.count(HostStats.Event.OUTCOME_RELEASED)).isEqualTo(3);
    assertThat(scenario.cluster.count(HostStats.Event.OUTCOME_READ)).isZero();
  }

  @Test
  void onlyWhatItsReceiversHeaderHasNoRoomForTakesARow() {
    for (int round = 1; round <= 10; round++) {
      scenario.settled(scenario.inWest, Requests.relay("match", round, "player", "guild"));
    }

    ActorId player = ActorId.of(SingleProbeType.INSTANCE.id(), "player");
    assertThat(TaskLogs.outcomesInHeader(scenario.west, player)).isEqualTo(8);
    assertThat(scenario.west.store().keys(player.shard(), StoreKeys.memories(player))).hasSize(2);
    assertThat(scenario.cluster.count(HostStats.Event.OUTCOME_RELEASED)).isEqualTo(30);
  }
}
