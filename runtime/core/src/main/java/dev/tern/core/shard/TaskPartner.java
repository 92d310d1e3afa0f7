package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.store.Store;

/**
 * Says when a task of one of two actors last updated the other. Each keeps this for a week, among
 * its {@link TradeRows}, so that a restore which takes only one of them back can name the two.
 */
public record TaskPartner(ActorId keeper, ActorId partner, long wallMs) {
  /** Adds a record of the present time to the open batch, in place of the pair's last. */
  public static void keep(Shard shard, ActorId keeper, ActorId partner) {
    if (!shard.sealed()) {
      Answer time = new Answer.Confirmed(shard.host().regionClock().nowMs(), new byte[0]);
      shard
          .outcomes()
          .keep(
              StoreKeys.taskPartner(keeper, partner),
              new StoredOutcome(shard.clockS(), 0, time, 0, StoredOutcome.Term.LASTING));
    }
  }

  public static TaskPartner read(Store.Entry row) {
    var time = (Answer.Confirmed) StoredOutcome.read(row.value()).answer();
    return new TaskPartner(
        StoreKeys.actorOf(row.key()), StoreKeys.partnerOf(row.key()), time.version());
  }
}
