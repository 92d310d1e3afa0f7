package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.store.DirectorySimulation.Fault;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three regions of three nodes get new names through these faults, and none gets two owners. */
final class DirectoryFaultsTest {
  private static final int TIMINGS = 2;

  @ParameterizedTest
  @CsvSource({"STAYS_DOWN, STAYS_DOWN", "STAYS_DOWN, EMPTY_DISK", "EMPTY_DISK, EMPTY_DISK"})
  void anyTwoMachines(Fault first, Fault second) {
    play(it -> it.strikeTwo(it.cluster.everyone(), first, second));
  }

  @ParameterizedTest
  @EnumSource(names = {"POWER_CUT", "OLD_DISK", "EMPTY_DISK"})
  void aRegionAndARestartElsewhere(Fault restart) {
    play(it -> it.restartWithoutARegion(restart));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void soManyOfTheSixReplicasLost(int count) {
    play(
        it -> {
          it.loseReplicas(count);
          it.heal();
        });
  }

  @Test
  void anyTwoMachinesOfTheTwoRegionsThatAreLeft() {
    play(DirectorySimulation::replaceARegion);
  }

  private static void play(Consumer<DirectorySimulation> script) {
    for (long seed = 1; seed <= TIMINGS; seed++) {
      assertThat(DirectorySimulation.run(seed, null, script).failure())
          .as("seed %d", seed)
          .isNull();
    }
  }
}
