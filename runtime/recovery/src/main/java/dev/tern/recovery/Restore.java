package dev.tern.recovery;

import dev.tern.core.Limits;
import dev.tern.core.directory.RestoreAttempt;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.shard.StoredOutcome;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recovers every region that has been declared lost, from whatever backups there are. It stops all
 * moves, settles each shard with the regions that survive, and only then lets the heir answer for
 * the lost ones. If it is cut short it may be repeated, even with other backups or another heir.
 */
public final class Restore {
  /**
   * What a restore found.
   *
   * @param restored actors that go on from an earlier state
   * @param kept actors in a lost region's backup that have since moved to a surviving region, and
   *     stay there
   * @param emptied actors that a survivor knew of, whose state is nowhere; they start afresh
   */
  public record Tally(long restored, long kept, long emptied) {
    static final Tally NONE = new Tally(0, 0, 0);

    Tally plus(Tally other) {
      return new Tally(restored + other.restored, kept + other.kept, emptied + other.emptied);
    }
  }

  /** A backup that has been verified. */
  public record Source(BackupFolder folder, BackupManifest manifest) {
    public static Source verified(BackupFolder folder) {
      return new Source(folder, folder.verify());
    }

    private boolean anyHasAffairs() {
      return IntStream.range(0, Limits.SHARDS)
          .anyMatch(
              shard -> folder.read(manifest, shard).stream().anyMatch(ShardBackup::anyHasAffairs));
    }
  }

  /** No actor is back until all are searched, and most send next to nothing. */
  private static final int SHARDS_SEARCHED_AT_ONCE = 256;

  /** The same backups come in the same order, however they were named. */
  private static final Comparator<BackupManifest> BY_TOPOLOGY =
      Comparator.<BackupManifest>comparingInt(it -> it.topology().regions().size())
          .thenComparingLong(it -> it.topology().version())
          .thenComparingLong(BackupManifest::id);

  private final RecoveryClient envoy;
  private final String cluster;
  private final List<Source> given;
  private final String heir;
  private final Set<String> givenUp;
  private final Optional<String> rivals;
  private final TradeLedger trades = new TradeLedger();
  private final Erasures erasures = new Erasures();
  private List<BackupFolder> neighbours = List.of();
  private @Nullable Function<String, RegionFence> fenceOf;
  private boolean acceptsLoss;
  private Tally tally = Tally.NONE;

  /**
   * @param heir the region that takes the lost regions' minted keys and unused claims, and those of
   *     their actors for which no region of the same name has joined
   * @param givenUp the names of the lost regions that may be in no backup
   */
  public Restore(
      RecoveryClient envoy,
      String cluster,
      List<Source> sources,
      String heir,
      Set<String> givenUp) {
    this.envoy = envoy;
    this.cluster = cluster;
    this.given =
        sources.stream()
            .sorted(Comparator.comparing(Source::manifest, BY_TOPOLOGY).reversed())
            .toList();
    this.rivals = RivalHistories.among(given);
    this.heir = heir;
    this.givenUp = Set.copyOf(givenUp);
  }

  /**
   * An operator's word that there is no backup of one moment, or none from after a drop, or that
   * tentative updates which cannot be ordered are given up.
   */
  public Restore acceptingLoss() {
    acceptsLoss = true;
    return this;
  }

  /** Also leaves out the actors that these other backups know to have been erased. */
  public Restore heedingErasuresIn(List<BackupFolder> others) {
    neighbours = others;
    return this;
  }

  /** Has a restore into a new cluster first power off the old one, by the fence for its name. */
  public Restore fencingBy(Function<String, RegionFence> fenceOfCluster) {
    fenceOf = fenceOfCluster;
    return this;
  }

  public CompletableFuture<Tally> run(Consumer<String> progress) {
    return fenceFormerCluster()
        .thenCompose(
            _ ->
                envoy.replace(
                    it ->
                        new Topology(
                            it.version() + 1, begin(it), withBackedUpSchemas(it), it.ancestry())))
        .thenCompose(frozen -> carryOut(frozen, progress))
        .thenApply(_ -> tally);
  }

  private CompletableFuture<?> fenceFormerCluster() {
    return fenceOf instanceof Function<String, RegionFence> fences
        ? RetryPolicy.retry(envoy.loop(), "read the topology", envoy::look)
            .thenCompose(topology -> fenceFormerCluster(topology, fences))
        : CompletableFuture.allOf();
  }

  private CompletableFuture<Void> fenceFormerCluster(
      Topology topology, Function<String, RegionFence> fences) {
    List<BackupManifest> former = ofFormerClusters(topology).map(Source::manifest).toList();
    CompletableFuture<Void> off = CompletableFuture.allOf();
    if (!topology.awaitsDirectory() || former.isEmpty()) {
      return off;
    }
    // A restore that would be refused must not stop the old cluster.
    var _ = begin(topology);
    var _ = withBackedUpSchemas(topology);
    RegionFence fence = fences.apply(former.getFirst().cluster());
    Topology then = former.getFirst().topology();
    for (String machines :
        then.regions().stream()
            .filter(it -> !it.standing().gone())
            .map(it -> then.siteOf(it).name())
            .distinct()
            .toList()) {
      off = off.thenCompose(_ -> fence.powerOff(machines));
    }
    return off.thenRunAsync(() -> {}, envoy.loop()::execute);
  }

  private CompletableFuture<Topology> carryOut(Topology frozen, Consumer<String> progress) {
    BackupSelection backups = new BackupSelection(frozen, given);
    backups.leftOut().forEach(progress);
    backups.rank();
    erasures.addFrom(frozen, given, neighbours, progress);
    // A survivor's backup counts too: it holds the actors that moved to a lost region later.
    IntFunction<ShardRestore> shards =
        shard -> new ShardRestore(envoy, frozen, shard, backups, acceptsLoss, progress);
    return findTrades(frozen, backups, shards, progress)
        .thenCompose(
            _ ->
                ShardSweep.run(
                    envoy.loop(),
                    "restore",
                    shard ->
                        shards
                            .apply(shard)
                            .carryOut(trades, erasures)
                            .thenAccept(it -> tally = tally.plus(it)),
                    progress))
        .thenCompose(_ -> envoy.amend(latest -> end(frozen, latest)));
  }

  private List<Topology.Region> begin(Topology topology) {
    if (LostRegions.open(topology).isEmpty()) {
      throw new RecoveryFailed(
          "No region is waiting to be restored. A restore never overwrites a region that runs: declare it lost first.");
    }
    given.forEach(source -> requireFit(source, topology));
    Topology.Region taker = LostRegions.member(topology, heir);
    if (taker.standing() != Topology.Standing.ACTIVE) {
      throw new RecoveryFailed(heir + " is leaving. Name another heir.");
    }
    RestoreAttempt attempt =
        new RestoreAttempt(
            topology.nextEra(),
            envoy.loop().random().nextLong(),
            given.stream().map(it -> it.manifest().id()).toList(),
            origin(topology));
    requireCovered(topology);
    requireSameMoment(topology);
    if (!acceptsLoss) {
      requireNoLoss(topology);
    }
    return LostRegions.advance(topology, it -> it.restoredBy(attempt, taker.id()));
  }

  /**
   * Actors that go back together send their letters at once, and receivers of another age could
   * have had those. So the backups may change only if one that rules that out remains.
   */
  private void requireSameMoment(Topology topology) {
    RestoreAttempt earlier = topology.latestRestore();
    if (!topology.awaitsDirectory() || earlier.equals(RestoreAttempt.NONE)) {
      return;
    }
    List<BackupManifest> former = ofFormerClusters(topology).map(Source::manifest).toList();
    boolean same =
        former.stream().map(BackupManifest::id).allMatch(earlier.backups()::contains)
            && given.stream().map(it -> it.manifest().id()).toList().containsAll(earlier.backups());
    boolean apart =
        former.stream().anyMatch(it -> !it.isComplete() && earlier.backups().contains(it.id()));
    if (!same && !apart && given.stream().anyMatch(Source::anyHasAffairs)) {
      throw new RecoveryFailed(
          "A restore from other backups was begun here, and its actors may be sending letters that those in these backups have had. Nothing was changed. Finish it with the same backups, or found a new cluster on empty disks.");
    }
  }

  /** A new cluster may lose a region of its own before its restore ends, and back that up too. */
  private Stream<Source> ofFormerClusters(Topology topology) {
    return given.stream().filter(it -> !it.manifest().isOf(topology));
  }

  /** No later restore can add to one that has ended. */
  private void requireCovered(Topology topology) {
    List<String> lacking =
        new RestoreCoverage(topology, given.stream().map(Source::manifest).toList())
            .lacking().stream().filter(name -> !givenUp.contains(name)).toList();
    if (!lacking.isEmpty()) {
      throw new RecoveryFailed(
          "No backup given holds all the actors of %s. Nothing was changed. Add an earlier backup that does, or give them up for good by repeating tern restore with --without-backup %s"
              .formatted(String.join(", ", lacking), String.join(" --without-backup ", lacking)));
    }
  }

  /** One word accepts them all, so one refusal names them all. */
  private void requireNoLoss(Topology topology) {
    List<String> losses = new ArrayList<>();
    BackupSelection backups = new BackupSelection(topology, given);
    if (topology.awaitsDirectory() && mayLackLetters(backups.used())) {
      losses.add(
          "These backups hold different regions at different times, so a letter that passed between them would be lost. If the old regions can still run, back them all up in one command, and give only that backup.");
    }
    for (Topology.Region lost : LostRegions.open(topology)) {
      if (!topology.awaitsDirectory() && outlastsTradeRecords(backups.used(), lost)) {
        losses.add(
            "The latest backup of %s is over a week old. The records of its trades since then have begun to expire, so some trades may stay half applied, unnamed. Give a later backup, if there is one."
                .formatted(lost.name()));
      }
    }
    if (topology.awaitsDirectory()) {
      losses.addAll(Erasures.ofPossibleRehearsals(given, neighbours));
    }
    SchemaHistory history = withBackedUpSchemas(topology);
    rivals.ifPresent(losses::add);
    for (Source source : backups.used()) {
      for (int region : backups.givenUpIn(source.manifest())) {
        losses.add(
            "%s may hold updates that the promotion of %s gave up. An actor of which no backup from after that has a state would go on from them, and its trades and letters could be torn. Leave it out, or add a whole backup from after the promotion."
                .formatted(source.folder().path(), source.manifest().region(region).name()));
      }
      for (String region : backups.neededThoughPassedOver(source.manifest())) {
        losses.add(
            "%s was restored without %s, which may hold updates that were given up then. Leave it out, or add the backups of that restore, or a whole one from after it."
                .formatted(region, source.folder().path()));
      }
      if (!source.manifest().heldLetters() && source.anyHasAffairs()) {
        losses.add(
            source.folder().path()
                + " was taken by a release that did not hold letters meanwhile, so some may be lost or repeated. Give a later backup in its place, if there is one.");
      }
      List<String> dropped = history.droppedSince(source.manifest().topology().schemas());
      if (!dropped.isEmpty()) {
        losses.add(
            "%s was written by a build that may no longer serve: \"%s\". A value that had not moved by then would be lost. Give a backup from after the drop, or restore into a new cluster on the build that moves it."
                .formatted(source.folder().path(), String.join(". ", dropped)));
      }
    }
    if (!losses.isEmpty()) {
      throw new RecoveryFailed(
          String.join("\n", losses)
              + "\nNothing was changed. To give all that up, repeat tern restore with --accept-data-loss.");
    }
  }

  /** The clocks decide only whether the operator is asked. */
  private boolean outlastsTradeRecords(List<Source> used, Topology.Region lost) {
    Instant oldest =
        Instant.ofEpochMilli(envoy.loop().wallMs())
            .minus(Duration.ofSeconds(StoredOutcome.LASTING_S));
    return latestStart(used, lost).filter(oldest::isAfter).isPresent();
  }

  /** Stopped disks do not count, since they may be of any age. */
  private static Optional<Instant> latestStart(List<Source> used, Topology.Region lost) {
    return used.stream()
        .map(Source::manifest)
        .filter(it -> !it.stopped() && it.regions().contains(lost.id()))
        .map(BackupManifest::startedAt)
        .max(Comparator.naturalOrder());
  }

  /**
   * A letter that passed between two backups is in neither, and leaves no trace there. The old
   * cluster's disks may still have it, so this is the last chance to save it.
   */
  private static boolean mayLackLetters(List<Source> used) {
    return used.size() > 1
        && used.stream().anyMatch(it -> !it.manifest().isWhole())
        && used.stream().anyMatch(Source::anyHasAffairs);
  }

  /**
   * What an attempt that was cut short has put into a new cluster stays there. So the next must go
   * on from the same cluster, whose backups then vouch for those of any before it.
   */
  private long origin(Topology topology) {
    long earlier = topology.latestRestore().origin();
    List<Source> former = ofFormerClusters(topology).toList();
    if (former.isEmpty() || !topology.awaitsDirectory()) {
      return earlier;
    }
    Source latest =
        Collections.max(former, Comparator.comparingInt(it -> it.manifest().founder().id()));
    long origin = latest.manifest().founder().token();
    if (earlier != 0 && earlier != origin) {
      throw new RecoveryFailed(
          latest.folder().path()
              + " is of another cluster than the restore that was begun here, whose actors may be in place already. Finish that one with its own cluster's backups, or found a new cluster on empty disks.");
    }
    return origin;
  }

  /** The cluster's build must keep what the backups hold, and so must every build after it. */
  private SchemaHistory withBackedUpSchemas(Topology topology) {
    SchemaHistory history = topology.schemas();
    for (Source source : new BackupSelection(topology, given).used()) {
      SchemaHistory backedUp = source.manifest().topology().schemas();
      String objection = history.objectionToRestoring(backedUp);
      if (!objection.isEmpty()) {
        throw new RecoveryFailed(
            "%s was written by another build. Found the cluster again with that build, or with one that keeps its data. %s"
                .formatted(source.folder().path(), objection));
      }
      history = history.afterRestoring(backedUp);
    }
    return history;
  }

  private void requireFit(Source source, Topology topology) {
    BackupManifest manifest = source.manifest();
    Path path = source.folder().path();
    if (topology.awaitsDirectory()
        && manifest.cluster().equals(cluster)
        && !manifest.isOf(topology)) {
      throw new RecoveryFailed(
          "The new cluster has the name of the old, %s, so an old node could come back into it. Found it again under another."
              .formatted(cluster));
    }
    for (Topology.Region then : manifest.topology().regions()) {
      if (!(topology.region(then.id()) instanceof Topology.Region now
          && (now.former() || now.token() == then.token()))) {
        throw new RecoveryFailed(
            "%s is a backup of another cluster. To restore it, found a new one with former_regions = %d."
                .formatted(path, manifest.topology().regions().size()));
      }
    }
    requireTakenIn(source, topology);
    for (Source other : given) {
      requireTakenIn(source, other.manifest().topology());
      requireOneCluster(source, other);
    }
  }

  /**
   * A new cluster does not know the tokens of the regions whose ids it holds, so the backups must
   * vouch for each other. Where one has only a former region, {@link #requireTakenIn} decides.
   */
  private static void requireOneCluster(Source one, Source other) {
    for (Topology.Region mine : one.manifest().topology().regions()) {
      if (other.manifest().topology().region(mine.id()) instanceof Topology.Region theirs
          && !mine.former()
          && !theirs.former()
          && mine.token() != theirs.token()) {
        throw new RecoveryFailed(
            "%s and %s are backups of different clusters, which may have given the same keys to different actors. Leave one out."
                .formatted(one.folder().path(), other.folder().path()));
      }
    }
  }

  /**
   * A new cluster reserves the names in the backups that it is restored from, and then gives out
   * any other. So a backup that it went without may hold another actor under a name now in use.
   */
  private static void requireTakenIn(Source source, Topology later) {
    BackupManifest manifest = source.manifest();
    if (!later.awaitsDirectory()
        && later.region(manifest.topology().regions().size()) instanceof Topology.Region last
        && last.former()
        && !last.restore().backups().contains(manifest.id())) {
      throw new RecoveryFailed(
          source.folder().path()
              + " is of an earlier cluster, whose successor was restored without it and may have given its names to other actors. Leave it out.");
    }
  }

  /** The actors of a trade lie in different shards, so all are read before any is settled. */
  private CompletableFuture<Void> findTrades(
      Topology frozen,
      BackupSelection backups,
      IntFunction<ShardRestore> shards,
      Consumer<String> progress) {
    if (backups.goBackTogether()) {
      return CompletableFuture.completedFuture(null);
    }
    progress.accept("Looking for trades of the last week that the backups lack.");
    return ShardSweep.run(
            envoy.loop(),
            "find the trades of",
            SHARDS_SEARCHED_AT_ONCE,
            shard ->
                shards
                    .apply(shard)
                    .addBackedUpTrades(trades)
                    .thenCompose(_ -> trades.askSurvivors(envoy, frozen, shard, erasures)),
            _ -> {})
        .thenCompose(_ -> checkTrades(frozen, backups, progress));
  }

  /**
   * Refuses to tear trades for want of room, since a later backup may yet avoid that. A region that
   * has no backup has been given up, and a new cluster has fenced the old one by now.
   */
  private CompletableFuture<Void> checkTrades(
      Topology frozen, BackupSelection backups, Consumer<String> progress) {
    List<Optional<Instant>> backedUp =
        LostRegions.open(frozen).stream().map(it -> latestStart(backups.used(), it)).toList();
    Instant earliest =
        Collections.min(backedUp.stream().map(it -> it.orElse(Instant.EPOCH)).toList());
    if (acceptsLoss || frozen.awaitsDirectory() || backedUp.stream().allMatch(Optional::isEmpty)) {
      trades.gaps().since(earliest).forEach(progress);
      return CompletableFuture.completedFuture(null);
    }
    Set<String> losses = new TreeSet<>(trades.gaps().since(earliest));
    return ShardSweep.run(
            envoy.loop(),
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
  private List<Topology.Region> end(Topology frozen, Topology latest) {
    if (latest.losses() != frozen.losses() || latest.era() != frozen.era()) {
      throw new RecoveryFailed(
          "Another region was lost meanwhile, or another restore began. Repeat the command.");
    }
    return LostRegions.advance(latest, it -> it.with(Topology.Standing.RECOVERED, it.heir()));
  }
}
