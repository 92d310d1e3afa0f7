package dev.tern.core.recovery;

import dev.tern.core.shard.ForgottenCalls;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardMeta;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a shard's actors and pointers, with all that a handover takes along. Each row is of its own
 * moment, which will do for an actor that no longer changes here, as one that is being handed over.
 */
final class HomeReader extends ShardReader {
  HomeReader(Shard shard) {
    super(
        shard,
        List.of(
            StoreKeys.images(StoreKeys.Role.HOME),
            StoreKeys.trades(),
            StoreKeys.memories(),
            StoreKeys.outboxes()));
  }

  @Override
  protected void read(Consumer<RecoveryResponse> answer) {
    scan(
        stored -> {
          ShardMeta meta = shard.meta();
          List<Store.Entry> rows = new ArrayList<>(stored);
          rows.removeIf(it -> !StoreKeys.ofHome(it.key()));
          rows.addAll(ShardMeta.rowsOf(shard.acceptedLosses()));
          rows.addAll(
              ForgottenCalls.entries(
                  meta.forgottenThroughMs(), meta.keysForgottenThroughMs(), meta.leaps()));
          rows.addAll(meta.expiryTerms().rows());
          answer.accept(new RecoveryResponse.Rows(id, !scanned(), shard.clockS(), rows));
        });
  }
}
