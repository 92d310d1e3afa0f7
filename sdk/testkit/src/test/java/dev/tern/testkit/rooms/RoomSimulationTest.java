package dev.tern.testkit.rooms;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.simulation.SeedBatch;
import org.junit.jupiter.api.Test;

final class RoomSimulationTest {
  @Test
  void presenceEventsTicksAndPayoutsKeepTheirPromises() {
    SeedBatch seeds = SeedBatch.runUntil(seed -> RoomSimulation.run(seed, null), 40, 1, _ -> true);

    assertThat(seeds.failures()).as("./tern sim --kind rooms --seed N").isEmpty();
    assertThat(seeds.reached())
        .contains(
            "rooms: LEFT",
            "rooms: TICKED",
            "rooms: PAID",
            "rooms: a gateway died",
            "rooms: a player fell silent",
            "rooms: a deploy");
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(RoomSimulation.run(1, null).digest())
        .isEqualTo(RoomSimulation.run(1, null).digest());
  }
}
