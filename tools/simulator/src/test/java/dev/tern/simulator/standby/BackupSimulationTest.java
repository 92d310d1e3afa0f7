package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BackupSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aBackupUnderLoadRestoresWhole(long seed) {
    assertThat(BackupSimulation.run(seed, null).failure())
        .as("./tern sim --kind backups --seed %d", seed)
        .isNull();
  }
}
