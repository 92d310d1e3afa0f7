package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.simulation.SeedBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

final class GuestSimulationTest {
  private static final int SEEDS = 24;

  private static final List<String> WANTED =
      List.of(
          "guest: a follower copied a snapshot",
          "guest: a follower did without a copy",
          "guest: a disk was short of room",
          "guest: a row was erased",
          "guest: the folding replica lost its disk before the promotion",
          "guest: a disk held every row",
          "raft: a snapshot was installed");

  @Test
  void theFirstSeedsLeaveEveryRowOnEveryDisk() {
    SeedBatch batch =
        SeedBatch.runUntil(
            seed -> GuestSimulation.run(seed, null),
            SEEDS,
            4,
            it -> it.reached().containsAll(WANTED));

    assertThat(batch.failures())
        .extracting(it -> "./tern sim --kind guests --seed " + it.seed() + " shows " + it.failure())
        .isEmpty();
    assertThat(batch.reached()).containsAll(WANTED);
  }

  @Test
  void aSeedReplaysExactlyWhetherTracedOrNot() {
    assertThat(GuestSimulation.run(1, null)).isEqualTo(GuestSimulation.run(1, _ -> {}));
  }
}
