package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.SeedKind;
import dev.tern.testkit.simulation.SeedReport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GrowthSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {2, 4, 11})
  void aStoreAddsGroupsThroughFaults(long seed) {
    SeedReport report = SeedKind.GROWTH.run(seed, null);
    assertThat(report.failure()).as("./tern sim --kind growth --seed " + seed).isNull();
    assertThat(report.counters().keySet()).anyMatch(it -> it.startsWith("growth: "));
  }
}
