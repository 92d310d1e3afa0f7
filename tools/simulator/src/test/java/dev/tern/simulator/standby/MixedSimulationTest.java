package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MixedSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noTradeIsTornAndNoUndoneUpdateIsConfirmed(long seed) {
    assertThat(MixedSimulation.run(seed, null).failure())
        .as("./tern sim --kind mixed --seed %d", seed)
        .isNull();
  }
}
