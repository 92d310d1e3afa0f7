package dev.tern.recovery;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.TradeRows;
import dev.tern.core.store.Store;
import dev.tern.core.trade.TradeRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The committed trades of which a surviving region or a backup has a record. */
final class TradeLedger {
  private final Set<Long> rounds = new HashSet<>();
  private final Map<Integer, Map<ActorId, List<TradeRecord>>> byShard = new HashMap<>();

  private final Map<ActorId, LongSummaryStatistics> numbers = new LinkedHashMap<>();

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
    numbers
        .computeIfAbsent(StoreKeys.actorOf(row.key()), _ -> new LongSummaryStatistics())
        .accept(kept.version());
    if (rounds.add(trade.round())) {
      for (TradeRecord.Share share : trade.shares()) {
        byShard
            .computeIfAbsent(share.actor().shard(), _ -> new LinkedHashMap<>())
            .computeIfAbsent(share.actor(), _ -> new ArrayList<>(1))
            .add(trade);
      }
    }
  }

  /**
   * Names the actors whose records may have made room for later ones before their week was over.
   */
  void reportGaps(Consumer<String> line) {
    numbers.forEach(
        (actor, seen) -> {
          if (seen.getMax() - seen.getMin() + 1 >= TradeRows.MOST_OF_AN_ACTOR) {
            line.accept(
                "'%s' has records of only its last %d trades. Any that it made between the backup and those may lack their other parts; check what its trades conserve."
                    .formatted(actor.key(), TradeRows.MOST_OF_AN_ACTOR));
          }
        });
  }

  /** The trades of each of a shard's actors. */
  Map<ActorId, List<TradeRecord>> of(int shard) {
    return byShard.getOrDefault(shard, Map.of());
  }
}
