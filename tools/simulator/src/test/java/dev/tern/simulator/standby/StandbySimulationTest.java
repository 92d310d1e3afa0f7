package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.simulation.SeedBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StandbySimulationTest {
  private static final int SEEDS = 40;

  private static final List<String> WANTED =
      List.of(
          "economy: CoinJar.buy confirmed",
          "economy: CoinJar.trade confirmed",
          "economy: CoinJar.donate confirmed",
          "economy: Strongbox.note confirmed",
          "economy: LandRegistry.note confirmed",
          "economy: a confirmed update went with its region",
          "standby: promoted a region that was destroyed",
          "standby: promoted a region that was cut off",
          "standby: promoted a region whose disks had gone back",
          "standby: a promotion was interrupted",
          "standby: a promotion needed the spare's tail",
          "standby: the cut dropped entries whose needs were lost",
          "standby: filled in a later term");

  @Test
  void theFirstSeedsConserveGoldAndLoseNothingThatIsMarked() {
    SeedBatch batch =
        SeedBatch.runUntil(
            seed -> StandbySimulation.run(seed, null),
            SEEDS,
            4,
            it -> it.reached().containsAll(WANTED));
    assertThat(batch.failures())
        .extracting(
            it -> "./tern sim --kind standbys --seed " + it.seed() + " shows " + it.failure())
        .isEmpty();
    assertThat(batch.reached()).containsAll(WANTED);
  }

  @Test
  void aSeedReplaysExactlyWhetherTracedOrNot() {
    assertThat(StandbySimulation.run(1, null)).isEqualTo(StandbySimulation.run(1, _ -> {}));
  }
}
