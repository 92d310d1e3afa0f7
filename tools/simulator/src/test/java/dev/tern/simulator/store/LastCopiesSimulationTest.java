package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.SeedKind;
import dev.tern.testkit.simulation.SeedReport;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class LastCopiesSimulationTest {
  @Test
  void whatADiskHoldsIsKeptOrTheCommandRefuses() {
    Set<String> reached = new HashSet<>();
    for (long seed = 1; seed <= 24; seed++) {
      SeedReport report = SeedKind.COPIES.run(seed, null);
      assertThat(report.failure()).as("./tern sim --kind copies --seed " + seed).isNull();
      reached.addAll(report.counters().keySet());
    }

    assertThat(reached)
        .contains(
            "copies: a promotion kept all",
            "copies: a promotion was refused",
            "copies: a restore went on");
  }
}
