package dev.tern.core.sequencer;

import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Says whose batch is next. That is always the region that has had the fewest updates ordered, so
 * one with small batches gets its share too.
 */
final class FairBatchScheduler {
  record Turn(CopyProgress from, UpdateBatch batch) {}

  private FairBatchScheduler() {}

  /** A region whose first batch is not {@code ready} has no turn. */
  static @Nullable Turn next(
      List<CopyProgress> followers, BiPredicate<CopyProgress, UpdateBatch> ready) {
    CopyProgress least = null;
    for (CopyProgress follower : followers) {
      if (follower.inbox.peek() instanceof UpdateBatch first
          && (least == null || follower.servedUpdates < least.servedUpdates)
          && ready.test(follower, first)) {
        least = follower;
      }
    }
    return least == null ? null : new Turn(least, least.inbox.element());
  }

  /** Takes a region's first batch out. One that had nothing ready earns no credit for that. */
  static void take(List<CopyProgress> followers, CopyProgress from) {
    for (CopyProgress other : followers) {
      other.servedUpdates = Math.max(other.servedUpdates, from.servedUpdates);
    }
    from.servedUpdates += from.inbox.remove().count();
  }

  /** Returns a batch that was taken out and not run. */
  static void putBack(CopyProgress from, UpdateBatch batch) {
    from.inbox.addFirst(batch);
    from.servedUpdates -= batch.count();
  }
}
