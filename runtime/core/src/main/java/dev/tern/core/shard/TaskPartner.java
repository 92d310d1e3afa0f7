package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.store.Store;

/**
 * Says when a task of one actor last updated one in another region. Both regions keep this for a
 * week, among their {@link TradeRows}, so that the restore of either can name the two.
 *
 * @param local the one of the two that was in the region which keeps this
 * @param region where the other was
 */
public record TaskPartner(ActorId local, ActorId remote, int region, long wallMs) {
  /** Adds it to the open batch of the updated actor's shard, in place of the pair's last. */
  public void keepIn(Shard shard, ActorId updated) {
    if (shard.sealed()) {
      return;
    }
    boolean isLocal = updated.equals(local);
    int side = region << 1 | (isLocal ? 1 : 0);
    TradeRows.keepTime(
        shard, StoreKeys.taskPartner(updated, isLocal ? remote : local), side, wallMs);
  }

  public static TaskPartner read(Store.Entry row) {
    StoredOutcome stored = StoredOutcome.read(row.value());
    long wallMs = ((Answer.Confirmed) stored.answer()).version();
    ActorId updated = StoreKeys.actorOf(row.key());
    ActorId other = StoreKeys.partnerOf(row.key());
    int region = stored.method() >>> 1;
    return (stored.method() & 1) != 0
        ? new TaskPartner(updated, other, region, wallMs)
        : new TaskPartner(other, updated, region, wallMs);
  }
}
