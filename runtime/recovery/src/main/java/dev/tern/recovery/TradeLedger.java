package dev.tern.recovery;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.store.Store;
import dev.tern.core.trade.TradeRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The committed trades of which a surviving region or a backup has a record. */
final class TradeLedger {
  private final Set<Long> rounds = new HashSet<>();
  private final Map<Integer, Map<ActorId, List<TradeRecord>>> byShard = new HashMap<>();

  /** Adds what the surviving regions have in one shard. */
  CompletableFuture<Void> askSurvivors(RecoveryClient client, Topology topology, int shard) {
    return ShardSweep.together(
            topology.regions().stream().filter(it -> !it.standing().gone()).toList(),
            region ->
                client.read(
                    region,
                    shard,
                    new RecoveryRequest.ListTrades(),
                    RecoveryResponse.Rows.class,
                    page -> page.present().forEach(this::add)))
        .thenRun(() -> {});
  }

  void add(Store.Entry row) {
    var kept = (Answer.Confirmed) StoredOutcome.read(row.value()).answer();
    TradeRecord trade = TradeRecord.read(new Input(Objects.requireNonNull(kept.result())));
    if (rounds.add(trade.round())) {
      for (TradeRecord.Share share : trade.shares()) {
        byShard
            .computeIfAbsent(share.actor().shard(), _ -> new LinkedHashMap<>())
            .computeIfAbsent(share.actor(), _ -> new ArrayList<>(1))
            .add(trade);
      }
    }
  }

  /** The trades of each of a shard's actors. */
  Map<ActorId, List<TradeRecord>> of(int shard) {
    return byShard.getOrDefault(shard, Map.of());
  }
}
