package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.shard.Shard;
import org.jspecify.annotations.Nullable;

/**
 * What a copy finds out for the first update of a run, and takes to hold for those that follow in
 * the same slice. That lasts about a millisecond, and no lease rests on any of it.
 */
final class RunReadings {
  private static final long UNREAD = -1;

  private final Shard shard;
  private final Journal journal;
  private final TentativeView view;
  private final Subscription subscription;
  private final CopyMemoryUsage footprint;
  private boolean inSlice;
  private boolean hadRoom;
  private long wallMs = UNREAD;
  private long staleMs = UNREAD;

  RunReadings(
      Shard shard,
      Journal journal,
      TentativeView view,
      Subscription subscription,
      CopyMemoryUsage footprint) {
    this.shard = shard;
    this.journal = journal;
    this.view = view;
    this.subscription = subscription;
    this.footprint = footprint;
  }

  void beginSlice() {
    inSlice = true;
    hadRoom = false;
    wallMs = UNREAD;
    staleMs = UNREAD;
  }

  /** Outside a slice, everything is read afresh. */
  void endSlice() {
    inSlice = false;
  }

  /** Null if the journal and the host have room for an update; otherwise why not. */
  @Nullable Answer lackOfRoom() {
    if (inSlice && hadRoom) {
      return null;
    }
    Answer refusal = journal.refusal() instanceof Answer it ? it : footprint.refusal();
    hadRoom = refusal == null && !journal.throttled();
    return refusal;
  }

  /** The region's time. */
  long wallMs() {
    if (!inSlice || wallMs == UNREAD) {
      wallMs = shard.host().regionClock().nowMs();
    }
    return wallMs;
  }

  /** How stale the tentative view is. */
  long staleMs() {
    if (!inSlice || staleMs == UNREAD) {
      staleMs = Math.max(subscription.staleMs(), view.staleMs());
    }
    return staleMs;
  }
}
