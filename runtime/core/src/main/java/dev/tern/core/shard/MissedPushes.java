package dev.tern.core.shard;

import dev.tern.core.link.CommitMarkMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * When a shard's copies may have missed pushes. Times are {@linkplain Shard#nextTicket tickets}, as
 * subscriptions are, so even a copy that was only in the store meanwhile can tell.
 */
public final class MissedPushes {
  private record Outage(long endedAtMs, long ticket) {}

  private final Shard shard;
  private final long openedAtMs;
  private final Int2ObjectOpenHashMap<Outage> outages = new Int2ObjectOpenHashMap<>(0);
  private final OwedPushes owed;
  private final UnsavedViews unsaved;
  private long droppedPush;

  MissedPushes(Shard shard) {
    this.shard = shard;
    this.openedAtMs = shard.host().loop().millis();
    this.owed = new OwedPushes(shard);
    this.unsaved = new UnsavedViews(shard, owed);
  }

  public OwedPushes owed() {
    return owed;
  }

  public UnsavedViews unsaved() {
    return unsaved;
  }

  /** A ticket above all those of earlier epochs, and of before a region's news last resumed. */
  public long lastOutage(int region) {
    long endedAtMs = shard.host().cluster().newsResumedAtMs(region, shard.number());
    Outage last = outages.isEmpty() ? null : outages.get(region);
    if (endedAtMs > (last == null ? openedAtMs : last.endedAtMs())) {
      last = new Outage(endedAtMs, shard.nextTicket());
      outages.put(region, last);
    }
    return last == null ? shard.ticketBeforeEpoch() : last.ticket();
  }

  /** A region's first answer that comes after an outage may be from before it, so says nothing. */
  public void firstAnswer(int region, long owedPushes) {
    boolean late = shard.host().cluster().outageEndedAtMs(region, shard.number()) > openedAtMs;
    owed.add(late ? CommitMarkMessage.ANY_ACTOR : owedPushes);
  }

  /** Notes that a push was not taken, because its copy could not be loaded. */
  public void dropPush() {
    droppedPush = shard.nextTicket();
  }

  /** The ticket of that moment, or 0. */
  public long lastDroppedPush() {
    return droppedPush;
  }
}
