package dev.tern.core.copy;

import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardClock;
import dev.tern.core.shard.StoredOutcome;

/**
 * Which of a shard's receipts it has written off. If a later one left no trace, its update was
 * lost, and its key is withdrawn; of an earlier one nothing can be said.
 *
 * <p>Receipts are written off as they grow old. But a lost update gets no verdict while regions are
 * apart, and its caller may ask only afterwards. So while an earlier epoch's receipts are left,
 * that stands still through an outage and a quarter of an hour more, and so do the copies'
 * outcomes.
 */
final class ReceiptAge {
  private ReceiptAge() {}

  /** The latest time on a receipt that is written off. */
  static long writtenOffS(Shard shard) {
    return standsStill(shard) ? shard.meta().writtenOffS() : byAgeS(shard);
  }

  /** The same, for whoever is about to act on it. It is then final, as of the open batch. */
  static long writeOff(Shard shard) {
    shard.meta().writeOff(writtenOffS(shard));
    return shard.meta().writtenOffS();
  }

  /** Whether a copy's outcome must outlive its term, because its receipt is not written off. */
  static boolean holds(Shard shard, StoredOutcome outcome) {
    return writeOff(shard) < outcome.keptAtS() + ShardClock.SLACK_S && standsStill(shard);
  }

  private static long byAgeS(Shard shard) {
    return Math.max(0, InheritedReceipts.judgingTimeS(shard) - InheritedReceipts.RECENT_S);
  }

  private static boolean standsStill(Shard shard) {
    return shard.meta().writtenOffS() < shard.meta().earlierReceiptCapS()
        && shard.meta().latelyApart();
  }
}
