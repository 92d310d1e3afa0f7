package dev.tern.core.sequencer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class FairBatchSchedulerTest {
  private final CopyProgress bulky = new CopyProgress(1, 0);
  private final CopyProgress slight = new CopyProgress(2, 0);
  private final List<CopyProgress> followers = List.of(bulky, slight);

  @Test
  void aRegionWithSmallBatchesHasAsManyUpdatesOrdered() {
    submit(bulky, 50, 100);
    submit(slight, 5000, 1);

    order(1010);

    assertThat(bulky.waitingUpdates()).isEqualTo(4000);
    assertThat(slight.waitingUpdates()).isEqualTo(4000);
  }

  @Test
  void aRegionThatWasAwayEarnsNoRightToStarveTheOthers() {
    submit(bulky, 50, 100);
    order(40);
    submit(slight, 50, 100);

    order(10);

    assertThat(bulky.waitingUpdates()).isBetween(400L, 600L);
  }

  private static void submit(CopyProgress from, int batches, int updatesEach) {
    for (int i = 0; i < batches; i++) {
      from.inbox.add(new UpdateBatch(from.received + 1, updatesEach, new byte[0]));
      from.received += updatesEach;
    }
  }

  private void order(int batches) {
    for (int i = 0; i < batches; i++) {
      CopyProgress from = requireNonNull(FairBatchScheduler.next(followers, (_, _) -> true)).from();
      FairBatchScheduler.take(followers, from);
    }
  }
}
