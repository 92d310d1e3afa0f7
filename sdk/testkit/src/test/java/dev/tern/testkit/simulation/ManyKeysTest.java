package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.ReadBehavior;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard with so many idempotency keys that calls come while they are being swept. */
final class ManyKeysTest {
  private static final int KEYS = 1000;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @BeforeEach
  void keepKeys() {
    for (int key = 0; key < KEYS; key++) {
      assertThat(versionOf("old", key)).isEqualTo(key + 1);
    }
    scenario.cluster.links().setReadBehavior(new ReadBehavior(0, 1));
  }

  @Test
  void aNewOwnerKnowsEveryKeyAndSparesReadsBeforeItsSweepHasEnded() {
    scenario.cluster.nodes().forEach(SimNode::crash);
    scenario.cluster.nodes().forEach(SimNode::start);
    assertThat(scenario.cluster.awaitReady(10_000)).isTrue();

    repeatsAreKnownAndNewKeysRun();

    assertThat(scenario.cluster.count(HostStats.Event.OUTCOME_READ_SPARED_BY_SWEEP)).isPositive();
  }

  @Test
  void aLaterSweepTakesItsTimeAndLosesNoKeyThatComesMeanwhile() {
    scenario.world.runForMs(10 * 60_000 + 15_000);
    assertThat(scenario.cluster.count(HostStats.Event.SWEEP_PAUSED)).isBetween(1L, KEYS / 2L);

    repeatsAreKnownAndNewKeysRun();
    scenario.world.runForMs(9 * 60_000);

    assertThat(scenario.cluster.count(HostStats.Event.SWEEP_PAUSED))
        .isGreaterThanOrEqualTo(KEYS - 1);
    for (int key = 0; key < KEYS; key++) {
      assertThat(versionOf("old", key)).isEqualTo(key + 1);
      assertThat(versionOf("new", key)).isEqualTo(KEYS + key + 1);
    }
  }

  /** The repeats begin with those that a sweep comes to last. */
  private void repeatsAreKnownAndNewKeysRun() {
    for (int key = 0; key < KEYS; key++) {
      assertThat(versionOf("old", KEYS - 1 - key)).isEqualTo(KEYS - key);
      assertThat(versionOf("new", key)).isEqualTo(KEYS + key + 1);
    }
  }

  private long versionOf(String kind, int key) {
    Request update =
        SingleProbeRef.Requests.append("s", (kind.equals("old") ? 1 : 1 + KEYS) + key, 0)
            .withIdempotencyKey("%04d-%s".formatted(key, kind));
    return ((Answer.Confirmed) scenario.call(scenario.inWest, update).getFirst()).version();
  }
}
