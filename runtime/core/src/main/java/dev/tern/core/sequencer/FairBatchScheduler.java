package dev.tern.core.sequencer;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the waiting batches, and leaves them in their inboxes. The next is always of the
 * region that has had the fewest updates ordered, so one with small batches gets its share too.
 */
final class FairBatchScheduler {
  record Turn(CopyProgress from, UpdateBatch batch) {}

  private static final class Queue {
    final CopyProgress from;
    final Iterator<UpdateBatch> rest;
    UpdateBatch first;
    long servedUpdates;

    Queue(CopyProgress from) {
      this.from = from;
      this.rest = from.inbox.iterator();
      this.first = rest.next();
      this.servedUpdates = from.servedUpdates;
    }
  }

  private final List<Queue> queues = new ArrayList<>(4);
  private final BiPredicate<CopyProgress, UpdateBatch> ready;

  /** A region's turns end at its first batch that is not {@code ready}. */
  FairBatchScheduler(List<CopyProgress> followers, BiPredicate<CopyProgress, UpdateBatch> ready) {
    this.ready = ready;
    for (CopyProgress follower : followers) {
      if (!follower.inbox.isEmpty()) {
        queues.add(new Queue(follower));
      }
    }
  }

  /** Counts a batch as ordered. A region that had nothing ready earns no credit for that. */
  static void count(List<CopyProgress> followers, CopyProgress from, UpdateBatch batch) {
    for (CopyProgress other : followers) {
      other.servedUpdates = Math.max(other.servedUpdates, from.servedUpdates);
    }
    from.servedUpdates += batch.count();
  }

  @Nullable Turn next() {
    while (!queues.isEmpty()) {
      Queue least = queues.getFirst();
      for (Queue queue : queues) {
        least = queue.servedUpdates < least.servedUpdates ? queue : least;
      }
      UpdateBatch batch = least.first;
      boolean taken = ready.test(least.from, batch);
      if (taken && least.rest.hasNext()) {
        least.first = least.rest.next();
        least.servedUpdates += batch.count();
      } else {
        queues.remove(least);
      }
      if (taken) {
        return new Turn(least.from, batch);
      }
    }
    return null;
  }
}
