package dev.tern.core.ownership;

import dev.tern.core.directory.Topology;
import dev.tern.core.shard.JoinedScan;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardFlags;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.List;

/**
 * Gives a shard's records of erasures to each region that joins, which may outlive all that were
 * there. They are small, so each epoch begins anew, and nothing says who has had them.
 */
final class ErasureSpread {
  private static final int PAGE_BYTES = 256 << 10;

  private final Shard shard;
  private final Ownership ownership;

  /** The id of the last region that has been seen to. */
  private int lastRegion;

  ErasureSpread(Shard shard, Ownership ownership) {
    this.shard = shard;
    this.ownership = ownership;
  }

  /** Call this when the shard opens, and when the topology changes. */
  void follow() {
    if (!shard.flags().has(ShardFlags.Flag.ERASURES)) {
      return;
    }
    for (Topology.Region region : shard.host().cluster().topology().regions()) {
      if (region.id() > lastRegion
          && region.id() != shard.host().cluster().region()
          && !region.standing().gone()) {
        shard.run(() -> shard.afterCommit(() -> send(region.id(), StoreKeys.erasureMark())));
      }
      lastRegion = Math.max(lastRegion, region.id());
    }
  }

  private void send(int region, byte[] from) {
    JoinedScan.run(
        shard,
        from,
        StoreKeys.beyond(StoreKeys.erasureMark()),
        PAGE_BYTES,
        page -> {
          List<Store.Entry> records =
              page.entries().stream().filter(it -> StoreKeys.isErasure(it.key())).toList();
          ownership.bequeath(
              region,
              records,
              List.of(),
              () -> {
                if (page.more()) {
                  send(region, StoreKeys.after(page.entries().getLast().key()));
                }
              });
        });
  }
}
