package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.SeedKind;
import dev.tern.testkit.simulation.SeedReport;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class LastCopiesSimulationTest {
  private static final String DEAD_TAIL = "copies: a save had a dead tail";

  @Test
  void whatADiskHoldsIsKeptOrTheCommandRefuses() {
    Set<String> reached = new HashSet<>();
    // About one seed in twenty leaves a dead tail.
    for (long seed = 1; seed <= 24 || (seed <= 300 && !reached.contains(DEAD_TAIL)); seed++) {
      SeedReport report = SeedKind.COPIES.run(seed, null);
      assertThat(report.failure()).as("./tern sim --kind copies --seed " + seed).isNull();
      reached.addAll(report.counters().keySet());
    }

    assertThat(reached)
        .contains(
            "copies: a promotion kept all",
            "copies: a promotion was refused",
            "copies: a restore went on",
            DEAD_TAIL);
  }
}
