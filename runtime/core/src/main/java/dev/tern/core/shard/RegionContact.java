package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.store.Store;

/**
 * Says when something last passed between an actor and another region by which a restore of either
 * could tear a task. It is saved no later than what it tells of, whereas a {@link TaskPartner} is
 * saved afterwards, or never. It is kept as that is.
 *
 * @param region the other one, or 0 if it is not known yet
 */
public record RegionContact(ActorId actor, Kind kind, int region, long wallMs) {
  /** Ordinals are on disk. */
  public enum Kind {
    /** The actor came from the other region. */
    ARRIVED,
    /** A task in the other region updated it here. */
    UPDATED_HERE,
    /** A task here updated it in the other region. */
    UPDATED_THERE
  }

  /**
   * Adds one to the open batch, in place of the last of its kind, unless the region is this one.
   */
  public static void note(Shard shard, ActorId actor, Kind kind, int region) {
    if (region != shard.host().cluster().region() && !shard.sealed()) {
      int what = region * Kind.values().length + kind.ordinal();
      TradeRows.keepTime(
          shard, StoreKeys.regionContact(actor, what), what, shard.host().regionClock().nowMs());
    }
  }

  /** The same, if the attempt is at a task's update. */
  public static void noteIfOfTask(Shard shard, CallAttempt attempt, Kind kind, int region) {
    if (attempt.call().id().awaited() || TaskKeyStamp.isOn(attempt)) {
      note(shard, attempt.call().actor(), kind, region);
    }
  }

  public static RegionContact read(Store.Entry row) {
    StoredOutcome stored = StoredOutcome.read(row.value());
    Kind[] kinds = Kind.values();
    return new RegionContact(
        StoreKeys.actorOf(row.key()),
        kinds[stored.method() % kinds.length],
        stored.method() / kinds.length,
        ((Answer.Confirmed) stored.answer()).version());
  }
}
