package dev.tern.core.recovery;

import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import java.util.List;
import java.util.function.Consumer;

/** Reads a shard's records of trades. */
final class TradeReader extends ShardReader {
  TradeReader(Shard shard) {
    super(shard, List.of(StoreKeys.trades()));
  }

  @Override
  protected void read(Consumer<RecoveryResponse> answer) {
    scan(
        trades ->
            answer.accept(
                new RecoveryResponse.Rows(id, !scanned(), shard.clockS(), trades, List.of())));
  }
}
