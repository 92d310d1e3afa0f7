package dev.tern.core.recovery;

import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a shard's records of trades and of erasures, and the keys in its actors' outboxes. Each
 * actor that a trade holds has one of those.
 */
final class TradeReader extends ShardReader {
  TradeReader(Shard shard) {
    super(shard, List.of(StoreKeys.erasureMark(), StoreKeys.trades(), StoreKeys.outboxes()));
  }

  @Override
  protected void read(Consumer<RecoveryResponse> answer) {
    scan(
        rows ->
            answer.accept(new RecoveryResponse.Rows(id, !scanned(), shard.clockS(), wanted(rows))));
  }

  private static List<Store.Entry> wanted(List<Store.Entry> rows) {
    return rows.stream()
        .filter(it -> StoreKeys.ofHome(it.key()) || StoreKeys.isErasure(it.key()))
        .map(
            it ->
                StoreKeys.isTrade(it.key()) || StoreKeys.isErasure(it.key())
                    ? it
                    : new Store.Entry(it.key(), StoredState.NO_BYTES))
        .toList();
  }
}
