package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.List;

/**
 * Finds the alarms of repeating reminders and leases that were set while the clock was ahead, once
 * it has been set right. Such an alarm holds the time at which it was set, and the shard the latest
 * of those.
 */
final class MisdatedAlarms {
  /** Holds that latest time. It sorts first, so a new owner's look for alarms finds it. */
  static final byte[] LATEST_KEY = StoreKeys.alarms(0);

  /** A step back of less than twice this may go unnoticed. */
  private static final long SLACK_MS = 10_000;

  private static final int PAGE_BYTES = 4 << 10;
  private static final int PAGE_EVERY_MS = 100;

  private final Shard shard;
  private final ReminderIndex.Bell bell;
  private long latestSetMs;
  private boolean searching;

  MisdatedAlarms(Shard shard, ReminderIndex.Bell bell) {
    this.shard = shard;
    this.bell = bell;
  }

  /** The value of such an alarm that is set now. */
  byte[] stamp() {
    if (nowMs() > latestSetMs + SLACK_MS) {
      storeLatest();
    }
    return new Output().writeLong(clockInDoubt() ? Long.MAX_VALUE : nowMs()).toBytes();
  }

  void foundLatest(byte[] stored) {
    latestSetMs = Math.max(latestSetMs, new Input(stored).readLong());
  }

  /** Rings those that were set in what is now the future, if there can be any. */
  void check() {
    if (!searching && latestSetMs > nowMs() + SLACK_MS && !clockInDoubt()) {
      searching = true;
      shard.afterCommit(() -> search(StoreKeys.after(LATEST_KEY)));
    }
  }

  private void search(byte[] from) {
    if (shard.loadTrouble() != null) {
      shard.schedule(PAGE_EVERY_MS, () -> search(from));
    } else {
      shard.scan(from, StoreKeys.alarms(Long.MAX_VALUE), PAGE_BYTES, this::ringMisdated);
    }
  }

  private void ringMisdated(Store.Page page) {
    List<byte[]> misdated =
        page.entries().stream()
            .filter(it -> it.value().length > 0 && new Input(it.value()).readLong() > nowMs())
            .map(Store.Entry::key)
            .toList();
    bell.ringAll(misdated, () -> shard.schedule(PAGE_EVERY_MS, () -> goOnAfter(page)));
  }

  private void goOnAfter(Store.Page page) {
    if (page.more()) {
      search(StoreKeys.after(page.entries().getLast().key()));
    } else {
      searching = false;
      storeLatest();
    }
  }

  private void storeLatest() {
    latestSetMs = nowMs();
    shard.put(LATEST_KEY, new Output().writeLong(latestSetMs).toBytes());
  }

  /** A step back that has yet to last may itself be the mistake. */
  private boolean clockInDoubt() {
    return shard.host().regionClock().inDoubt();
  }

  private long nowMs() {
    return shard.host().regionClock().nowMs();
  }
}
