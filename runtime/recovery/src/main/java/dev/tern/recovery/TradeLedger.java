package dev.tern.recovery;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.data.Erasure;
import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.store.Store;
import dev.tern.core.trade.TradeRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The committed trades of which a surviving region or a backup has a record. */
final class TradeLedger {
  private static final Comparator<TradeRecord.Share> IN_TURN =
      Comparator.<TradeRecord.Share>comparingLong(it -> it.votedAt().generation())
          .thenComparingLong(TradeRecord.Share::version);

  /** A trade, and where records of it were found. */
  private static final class Found {
    final TradeRecord trade;

    /** A bit for each share whose own actor has one, and so has applied its part. */
    int recorded;

    boolean ofEveryBranch;

    Found(TradeRecord trade) {
      this.trade = trade;
    }

    boolean isRecordedBy(ActorId actor) {
      return (recorded & bitOf(actor)) != 0;
    }

    int bitOf(ActorId actor) {
      return 1 << trade.shares().stream().takeWhile(it -> !it.actor().equals(actor)).count();
    }
  }

  private final Map<Long, Found> rounds = new HashMap<>();
  private final Map<ActorId, TradeRecord.Share> lastShares = new HashMap<>();

  /** The survivors' actors that have something under way, which may be a hold. */
  private final Set<ActorId> busy = new HashSet<>();

  /** The actors that go on from a state that a promotion may have given up, and its rounds. */
  private final Map<ActorId, Set<Long>> givenUp = new HashMap<>();

  private final Map<Integer, Map<ActorId, List<TradeRecord>>> byShard = new HashMap<>();

  private final RecordGaps gaps = new RecordGaps();

  /** Their records lie among those of trades. */
  private final TornTasks tasks;

  TradeLedger(TornTasks tasks) {
    this.tasks = tasks;
  }

  /** Adds what the surviving regions have in one shard, once no actor can move between them. */
  CompletableFuture<Void> askSurvivors(
      RecoveryClient client, Topology topology, int shard, Erasures erasures) {
    List<Topology.Region> survivors =
        topology.regions().stream().filter(it -> !it.standing().gone()).toList();
    return ShardSweep.together(
            survivors, it -> client.ask(it, shard, new RecoveryRequest.Bind(topology.version())))
        .thenCompose(
            _ ->
                ShardSweep.together(
                    survivors,
                    region ->
                        client.read(
                            region,
                            shard,
                            new RecoveryRequest.ListTrades(),
                            RecoveryResponse.Rows.class,
                            page -> page.present().forEach(it -> take(it, erasures)))))
        .thenRun(() -> {});
  }

  private void take(Store.Entry row, Erasures erasures) {
    if (StoreKeys.isErasure(row.key())) {
      erasures.addFromSurvivor(Erasure.read(row.value()));
    } else if (StoreKeys.isTaskPartner(row.key())) {
      tasks.add(row);
    } else {
      add(row);
    }
  }

  /** Takes a record, or a survivor's mark of something under way. */
  void add(Store.Entry row) {
    if (StoreKeys.isTrade(row.key())) {
      note(row);
    } else {
      busy.add(StoreKeys.actorOf(row.key()));
    }
  }

  /** Takes a record from before any history parted. */
  void addOfEveryBranch(Store.Entry row) {
    note(row).ofEveryBranch = true;
  }

  /** Takes the records of an actor that goes on from a state that a promotion may have given up. */
  void addGivenUp(ActorId actor, Stream<Store.Entry> rows) {
    givenUp.put(actor, rows.map(it -> note(it).trade.round()).collect(Collectors.toSet()));
  }

  private Found note(Store.Entry row) {
    var kept = (Answer.Confirmed) StoredOutcome.read(row.value()).answer();
    TradeRecord trade = TradeRecord.read(new Input(Objects.requireNonNull(kept.result())));
    ActorId keeper = StoreKeys.actorOf(row.key());
    Found found = rounds.computeIfAbsent(trade.round(), _ -> index(trade));
    gaps.add(keeper, kept.version(), found.trade);
    found.recorded |= found.bitOf(keeper);
    return found;
  }

  private Found index(TradeRecord trade) {
    for (TradeRecord.Share share : trade.shares()) {
      byShard
          .computeIfAbsent(share.actor().shard(), _ -> new LinkedHashMap<>())
          .computeIfAbsent(share.actor(), _ -> new ArrayList<>(1))
          .add(trade);
      lastShares.merge(share.actor(), share, BinaryOperator.maxBy(IN_TURN));
    }
    return new Found(trade);
  }

  /**
   * Whether a surviving voter may still hold its part of a trade that this actor decided. It would
   * drop the part, unless the actor is given the decision back. A hold is of its actor's last
   * trade.
   */
  boolean isAwaitedFrom(ActorId actor, TradeRecord trade) {
    return trade.shares().getFirst().actor().equals(actor)
        && trade.shares().stream()
            .skip(1)
            .anyMatch(
                it ->
                    busy.contains(it.actor())
                        && IN_TURN.compare(it, lastShares.get(it.actor())) == 0
                        && !found(trade).isRecordedBy(it.actor()));
  }

  /**
   * Names the parts that a shard's actors may lack because they and their partners go on from
   * different sides of a promotion. Versions cannot tell, since both sides have used them.
   */
  void reportDoubts(int shard, Map<ActorId, MissedTrades> named, Consumer<String> line) {
    of(shard)
        .forEach(
            (actor, trades) ->
                trades.stream()
                    .filter(it -> mayLack(actor, it))
                    .filter(
                        it -> !(named.get(actor) instanceof MissedTrades own && own.includes(it)))
                    .map(it -> MissedTrades.line(it, actor, "may be missing; check it by hand"))
                    .forEach(line));
  }

  private boolean mayLack(ActorId actor, TradeRecord trade) {
    if (givenUp.isEmpty() || found(trade).ofEveryBranch) {
      return false;
    }
    return givenUp.get(actor) instanceof Set<Long> own
        ? !own.contains(trade.round())
        : !found(trade).isRecordedBy(actor)
            && trade.shares().stream()
                .anyMatch(it -> givenUp.getOrDefault(it.actor(), Set.of()).contains(trade.round()));
  }

  private Found found(TradeRecord trade) {
    return Objects.requireNonNull(rounds.get(trade.round()));
  }

  /** An actor's trades, in the order in which it had them. */
  List<TradeRecord> inOrder(ActorId actor) {
    return of(actor.shard()).getOrDefault(actor, List.of()).stream()
        .sorted(Comparator.comparing(it -> it.shareOf(actor), IN_TURN))
        .toList();
  }

  TornTasks tasks() {
    return tasks;
  }

  RecordGaps gaps() {
    return gaps;
  }

  /** The trades of each of a shard's actors. */
  Map<ActorId, List<TradeRecord>> of(int shard) {
    return byShard.getOrDefault(shard, Map.of());
  }
}
