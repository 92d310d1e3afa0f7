package dev.tern.store.raft.table;

/**
 * When a database that is fed by folds merges its runs, and how fast. journal/bytes-at-home.md has
 * the figures.
 *
 * @param unmergedFiles how many may wait before a merge begins
 * @param bytesASecond what merges may write
 */
record MergePlan(int unmergedFiles, long bytesASecond) {
  static final int MOST_RUNS = 24;
  static final long LEAST_BYTES_A_SECOND = 4 << 20;

  /**
   * Merging costs more CPU for a byte than all else that the store does with it. So runs wait for
   * as long as they take no more than half the disk, and are few enough for a read to look through.
   */
  private static final int UNMERGED_PARTS = 2;

  private static final int FEWEST_RUNS = 6;
  private static final double SPARE_PACE = 1.5;
  private static final int TIERED_PACE = 5;
  private static final long OWED_BYTES_A_STEP = 16L << 30;
  private static final int MOST_STEPS = 7;

  /** A fold that has just been added, so long after the one before. */
  record Fold(long bytes, int files, long afterMs) {}

  /** What the database has, with that fold. */
  record Backlog(long dataBytes, long unmergedFiles, long owedBytes) {}

  /**
   * The parts take turns, so each is merged when it has twice the mean number of runs, and all that
   * is merged already is rewritten once in that many folds. Going little faster than that keeps
   * merges to a steady trickle.
   */
  static MergePlan byParts(Fold fold, Backlog backlog) {
    long folds = backlog.dataBytes() / fold.bytes();
    int runs = Math.clamp(folds / UNMERGED_PARTS, FEWEST_RUNS, MOST_RUNS);
    double pace = SPARE_PACE * Math.max(1, (folds - runs) / (2.0 * runs));
    int foldsAMerge = 2 * runs / RocksDatabase.PARTS;
    return paced(runs * fold.files(), pace, foldsAMerge, fold, backlog);
  }

  static MergePlan inTiers(int tiers, Fold fold, Backlog backlog) {
    return paced(tiers, TIERED_PACE, 1, fold, backlog);
  }

  /** It goes twice as fast for each fold that it is further behind than one merge explains. */
  private static MergePlan paced(
      int unmergedFiles, double pace, int foldsAMerge, Fold fold, Backlog backlog) {
    long stepsBehind =
        Math.max(
            (backlog.unmergedFiles() - unmergedFiles) / fold.files() - foldsAMerge,
            backlog.owedBytes() / OWED_BYTES_A_STEP);
    long usual =
        (long) (pace * (double) fold.bytes() * 1000 / (double) Math.max(1, fold.afterMs()));
    return new MergePlan(
        unmergedFiles,
        Math.max(LEAST_BYTES_A_SECOND, usual) << Math.clamp(stepsBehind, 0, MOST_STEPS));
  }
}
