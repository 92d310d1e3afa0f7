package dev.tern.core.effects;

import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.TreeSet;

/**
 * The times at which many of one shard's alarms are due. They are rung apart from the others, which
 * so stay punctual, and as the host's {@link CrowdPacer} allows.
 */
final class CrowdedAlarms {
  private static final int TRY_AGAIN_MS = 100;

  private final Shard shard;
  private final ReminderIndex.Bell bell;
  private final TreeSet<Long> waitingMs = new TreeSet<>();

  /** The time whose alarms are being rung. */
  private long ringingMs = ReminderIndex.NEVER;

  CrowdedAlarms(Shard shard, ReminderIndex.Bell bell) {
    this.shard = shard;
    this.bell = bell;
  }

  long firstMs() {
    return waitingMs.isEmpty() ? ringingMs : Math.min(ringingMs, waitingMs.first());
  }

  /** A time that is being rung is gone through again, for an alarm may have been set behind. */
  void add(long dueMs) {
    waitingMs.add(dueMs);
    if (ringingMs == ReminderIndex.NEVER) {
      takeNext();
    }
  }

  private void takeNext() {
    ringingMs = waitingMs.isEmpty() ? ReminderIndex.NEVER : waitingMs.removeFirst();
    if (ringingMs != ReminderIndex.NEVER) {
      awaitTurn(StoreKeys.alarms(ringingMs));
    }
  }

  private void awaitTurn(byte[] from) {
    long lateMs = shard.host().regionClock().nowMs() - ringingMs;
    shard.host().crowds().add(shard, lateMs, done -> read(from, done));
  }

  private void read(byte[] from, Runnable done) {
    if (shard.loadTrouble() != null) {
      done.run();
      shard.schedule(TRY_AGAIN_MS, () -> awaitTurn(from));
    } else {
      shard.scan(
          from, StoreKeys.alarms(ringingMs + 1), ReminderIndex.PAGE_BYTES, it -> ring(it, done));
    }
  }

  private void ring(Store.Page page, Runnable done) {
    List<byte[]> keys = page.entries().stream().map(Store.Entry::key).toList();
    shard.host().stats().add(HostStats.Event.ALARM_RUNG, keys.size());
    Runnable saved =
        () -> {
          if (page.more()) {
            awaitTurn(StoreKeys.after(keys.getLast()));
          } else {
            takeNext();
          }
          done.run();
        };
    bell.ringAll(keys, () -> shard.afterCommit(saved));
  }
}
