package dev.tern.store.raft.table;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergePlanTest {
  private static final long FOLD_BYTES = 150_000_000;
  private static final MergePlan.Fold FOLD = new MergePlan.Fold(FOLD_BYTES, 8, 20_000);

  /** One round of the parts rewrites all merged data, and must end before the next is due. */
  @ParameterizedTest
  @ValueSource(ints = {1, 6, 20, 60, 200})
  void mergesKeepUpWithLittleToSpare(int mergedFolds) {
    int runs = Math.clamp(mergedFolds, 6, MergePlan.MOST_RUNS);
    long dataBytes = (mergedFolds + runs) * FOLD_BYTES;
    MergePlan plan = MergePlan.byParts(FOLD, new MergePlan.Backlog(dataBytes, 8L * runs, 0));

    long needed = Math.max(mergedFolds, 2 * runs) * FOLD_BYTES / (2L * runs * 20);
    assertThat(plan.unmergedFiles()).isEqualTo(8 * runs);
    assertThat(plan.bytesASecond()).isBetween(needed * 5 / 4, 2 * needed);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void mergesThatFallBehindGoTwiceAsFastForEachFold(int folds) {
    long duringOneMerge = 8 * (MergePlan.MOST_RUNS + MergePlan.MOST_RUNS / 4);

    assertThat(paceWith(duringOneMerge + 8L * folds)).isEqualTo(paceWith(0) << folds);
  }

  private static long paceWith(long files) {
    return MergePlan.byParts(FOLD, new MergePlan.Backlog(60 * FOLD_BYTES, files, 0)).bytesASecond();
  }
}
