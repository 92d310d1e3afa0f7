package dev.tern.core.recovery;

import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import java.util.List;
import java.util.function.Consumer;

/** Reads a shard's records of trades. */
final class TradeReader extends ShardReader {
  TradeReader(Shard shard) {
    super(shard, List.of(StoreKeys.memories()));
  }

  @Override
  protected void read(Consumer<RecoveryResponse> answer) {
    scan(
        entries -> {
          var trades = entries.stream().filter(it -> StoreKeys.isTrade(it.key())).toList();
          answer.accept(
              new RecoveryResponse.Rows(id, !scanned(), shard.clockS(), trades, List.of()));
        });
  }
}
