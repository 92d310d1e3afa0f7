package dev.tern.testkit.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.simulation.Campaign;
import org.junit.jupiter.api.Test;

final class UpgradeSimulationTest {
  @Test
  void theFirstSeedsKeepTheGoldAndReachEveryRefusal() {
    Campaign campaign =
        Campaign.runEach(seed -> UpgradeSimulation.run(seed, null), 1, 60, 4, _ -> {});

    assertThat(campaign.failures())
        .extracting(
            it -> "./tern sim --kind upgrades --seed " + it.seed() + " shows " + it.failure())
        .isEmpty();
    assertThat(campaign.seedsReaching())
        .containsKeys(
            "upgrade: refused going back",
            "upgrade: refused a rival build",
            "upgrade: refused a careless build",
            "upgrade: a new schema awaited the directory",
            "upgrade: unreadable state rejected");
  }

  @Test
  void aSeedReplaysExactlyWhetherTracedOrNot() {
    assertThat(UpgradeSimulation.run(1, _ -> {})).isEqualTo(UpgradeSimulation.run(1, null));
  }
}
