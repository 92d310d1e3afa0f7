package dev.tern.core.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.budget.ByteBudget;
import dev.tern.core.link.CommitMark;
import org.junit.jupiter.api.Test;

final class HeldBatchesTest {
  /** In a grown store, five hosts are sent the batches of all the groups (F3). */
  @Test
  void aFloodOfBatchesLeavesRoomForTheNeighboursJournals() {
    ByteBudget shared = new ByteBudget(1 << 20);
    HeldBatches held = new HeldBatches(shared);
    CommitMark remembered = new CommitMark(1, 7, 1);

    int vouched = 0;
    for (int shard = 0; shard < 1000; shard++) {
      LateBatch batch = new LateBatch(shard, new CommitMark(1, 7, 2), 1, new byte[10_000]);
      vouched += held.hold(batch, new byte[0], new HeldBatches.Outcome(), remembered) ? 1 : 0;
    }

    assertThat(vouched).isGreaterThan(40);
    assertThat(shared.usedBytes()).isLessThan(shared.limitBytes() * 6 / 10);
  }
}
