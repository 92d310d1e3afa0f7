package dev.tern.testkit.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.simulation.SeedBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UpgradeSimulationTest {
  private static final List<String> WANTED =
      List.of(
          "upgrade: refused going back",
          "upgrade: refused a rival build",
          "upgrade: refused a careless build",
          "upgrade: a new schema awaited the directory",
          "upgrade: unreadable state rejected");

  @Test
  void theFirstSeedsKeepTheGoldAndReachEveryRefusal() {
    SeedBatch campaign =
        SeedBatch.runUntil(
            seed -> UpgradeSimulation.run(seed, null),
            60,
            4,
            it -> it.reached().containsAll(WANTED));

    assertThat(campaign.failures())
        .extracting(
            it -> "./tern sim --kind upgrades --seed " + it.seed() + " shows " + it.failure())
        .isEmpty();
    assertThat(campaign.reached()).containsAll(WANTED);
  }

  @Test
  void aSeedReplaysExactlyWhetherTracedOrNot() {
    assertThat(UpgradeSimulation.run(1, _ -> {})).isEqualTo(UpgradeSimulation.run(1, null));
  }
}
