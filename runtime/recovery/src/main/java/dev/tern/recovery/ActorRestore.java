package dev.tern.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.recovery.Restore.Tally;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One attempt to recover the lost regions actor by actor, from whatever backups there are. No actor
 * moves meanwhile. It settles each shard with the regions that survive, and only then lets the heir
 * answer for the lost ones.
 */
final class ActorRestore {
  /** No actor is back until all are searched, and most send next to nothing. */
  private static final int SHARDS_SEARCHED_AT_ONCE = 256;

  private final RecoveryClient envoy;
  private final Topology frozen;
  private final BackupSelection backups;
  private final Erasures erasures;
  private final boolean acceptsLoss;
  private final Consumer<String> progress;
  private final TradeLedger trades;
  private Tally tally = Tally.NONE;

  /**
   * @param frozen the topology in which the attempt has begun
   */
  ActorRestore(
      RecoveryClient envoy,
      Topology frozen,
      BackupSelection backups,
      Erasures erasures,
      boolean acceptsLoss,
      Consumer<String> progress) {
    this.envoy = envoy;
    this.frozen = frozen;
    this.backups = backups;
    this.erasures = erasures;
    this.acceptsLoss = acceptsLoss;
    this.progress = progress;
    Stream<Instant> starts = backups.used().stream().map(it -> it.manifest().startedAt());
    Instant earliest =
        Stream.concat(starts, Stream.of(lostSince())).min(Instant::compareTo).orElseThrow();
    this.trades = new TradeLedger(new TornTasks(earliest));
  }

  /** The earliest of the lost regions' latest backups. */
  private Instant lostSince() {
    return Collections.min(latestStarts().stream().map(it -> it.orElse(Instant.EPOCH)).toList());
  }

  private List<Optional<Instant>> latestStarts() {
    return LostRegions.open(frozen).stream().map(backups::latestStart).toList();
  }

  CompletableFuture<Tally> run() {
    return findTrades()
        .thenCompose(_ -> ShardSweep.run(envoy, "restore", this::restore, progress))
        .thenCompose(_ -> envoy.amend(this::end))
        .thenApply(_ -> tally);
  }

  private CompletableFuture<Void> restore(int shard) {
    return awaitNames(shard)
        .thenCompose(_ -> partOf(shard).carryOut(trades, erasures))
        .thenAccept(it -> tally = tally.plus(it));
  }

  /** A new cluster's directory reserves no name until every region has answered for its shard. */
  private CompletableFuture<?> awaitNames(int shard) {
    return frozen.awaitsDirectory()
        ? envoy.ask(
            requireNonNull(frozen.region(LostRegions.open(frozen).getFirst().heir())),
            shard,
            new RecoveryRequest.CheckNames())
        : CompletableFuture.completedFuture(null);
  }

  /** A survivor's backup counts too: it holds the actors that moved to a lost region later. */
  private ShardRestore partOf(int shard) {
    return new ShardRestore(envoy, frozen, shard, backups, acceptsLoss, progress);
  }

  /** The actors of a trade lie in different shards, so all are read before any is settled. */
  private CompletableFuture<Void> findTrades() {
    if (backups.goBackTogether()) {
      return CompletableFuture.completedFuture(null);
    }
    progress.accept("Looking for trades of the last week that the backups lack.");
    return ShardSweep.run(
            envoy,
            "find the trades of",
            SHARDS_SEARCHED_AT_ONCE,
            shard ->
                partOf(shard)
                    .addBackedUpTrades(trades)
                    .thenCompose(_ -> trades.askSurvivors(envoy, frozen, shard, erasures)),
            _ -> {})
        .thenCompose(_ -> checkTrades());
  }

  /**
   * Refuses to tear trades for want of room, since a later backup may yet avoid that. A region that
   * has no backup has been given up, and a new cluster has fenced the old one by now.
   */
  private CompletableFuture<Void> checkTrades() {
    Instant earliest = lostSince();
    if (acceptsLoss
        || frozen.awaitsDirectory()
        || latestStarts().stream().allMatch(Optional::isEmpty)) {
      trades.gaps().since(earliest).forEach(progress);
      return CompletableFuture.completedFuture(null);
    }
    Set<String> losses = new TreeSet<>(trades.gaps().since(earliest));
    return ShardSweep.run(
            envoy,
            "check the trades of",
            shard ->
                trades.of(shard).entrySet().stream()
                        .anyMatch(it -> MissedTrades.mayNotFit(it.getKey(), it.getValue()))
                    ? new ShardRestore(envoy, frozen, shard, backups, false, _ -> {})
                        .findTornTrades(trades, erasures)
                        .thenAccept(losses::addAll)
                    : CompletableFuture.runAsync(() -> {}, envoy.loop()::execute),
            _ -> {})
        .thenRun(
            () -> {
              if (!losses.isEmpty()) {
                throw new RecoveryFailed(
                    String.join("\n", losses)
                        + "\nThis attempt restored no actor, and none can move until a restore has ended. Add a later backup, if there is one. To leave those trades half applied, repeat tern restore with --accept-data-loss.");
              }
            });
  }

  /** What was settled holds only if no region has been lost since, and no other attempt begun. */
  private List<Topology.Region> end(Topology latest) {
    if (latest.losses() != frozen.losses() || latest.era() != frozen.era()) {
      throw new RecoveryFailed(
          "Another region was lost meanwhile, or another restore began. Repeat the command.");
    }
    return LostRegions.advance(latest, it -> it.with(Topology.Standing.RECOVERED, it.heir()));
  }
}
