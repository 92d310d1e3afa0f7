package dev.tern.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.simulation.SeedBatch;
import dev.tern.testkit.simulation.SeedReport;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecoverySimulationTest {
  private static final int SEEDS = 150;

  private static final List<String> WANTED =
      List.of(
          "recovery: backup of all regions",
          "recovery: backup of one region",
          "recovery: backup of a stopped region",
          "recovery: a journaled update was restored",
          "recovery: a region is destroyed",
          "recovery: a region that runs is powered off",
          "recovery: a fence fails",
          "recovery: a region's fence will lie",
          "recovery: a fenced region is called",
          "recovery: a lost region is heard again",
          "recovery: a lost region's name joins again",
          "recovery: a region left and was deleted",
          "recovery: restore into a new cluster",
          "recovery: actor went back to a backup",
          "recovery: actor went back with no sure backup",
          "recovery: during a restore, STORM",
          "recovery: during a restore, COMMAND_KILLED",
          "recovery: during a restore, RIVAL_RESTORE",
          "recovery: during a restore, HEIR_LEAVES",
          "recovery: during a restore, JOIN",
          "recovery: during a restore, SECOND_LOSS",
          "host: OUTCOME_OUTDATED",
          "host: TASK_MAYBE_FORGOTTEN");

  @Test
  void theFirstSeedsKeepEveryPromiseAndDealEveryDisaster() {
    SeedBatch campaign =
        SeedBatch.runUntil(
            seed -> RecoverySimulation.run(seed, null),
            SEEDS,
            4,
            it -> it.reached().containsAll(WANTED));

    assertThat(campaign.failures())
        .extracting(
            it -> "./tern sim --kind recovery --seed " + it.seed() + " shows " + it.failure())
        .isEmpty();
    assertThat(campaign.reached()).containsAll(WANTED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aSeedReplaysExactlyWhetherTracedOrNot(long seed) {
    AtomicLong lines = new AtomicLong();
    SeedReport traced = RecoverySimulation.run(seed, _ -> lines.incrementAndGet());

    assertThat(lines).hasPositiveValue();
    assertThat(RecoverySimulation.run(seed, null)).isEqualTo(traced);
  }
}
