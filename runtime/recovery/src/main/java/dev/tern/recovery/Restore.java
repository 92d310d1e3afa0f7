package dev.tern.recovery;

import dev.tern.core.Limits;
import dev.tern.core.directory.Ancestry;
import dev.tern.core.directory.RestoreAttempt;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.SchemaHistory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recovers every region that has been declared lost, or all those of a former cluster. One whole
 * backup in a new cluster is a {@link CutRestore}, and all else an {@link ActorRestore}. If it is
 * cut short it may be repeated.
 */
public final class Restore {
  /**
   * What a restore found.
   *
   * @param restored actors that go on from an earlier state
   * @param kept actors in a lost region's backup that have since moved to a surviving region, and
   *     stay there
   * @param emptied actors that a survivor knew of, whose state is nowhere; they start afresh
   * @param wholeCut whether the cluster has started as after a power cut
   */
  public record Tally(long restored, long kept, long emptied, boolean wholeCut) {
    static final Tally NONE = new Tally(0, 0, 0);

    public Tally(long restored, long kept, long emptied) {
      this(restored, kept, emptied, false);
    }

    Tally plus(Tally other) {
      return new Tally(restored + other.restored, kept + other.kept, emptied + other.emptied);
    }
  }

  /**
   * A backup that has been verified.
   *
   * @param rank its place in the order in which the operator says that they were taken
   */
  public record Source(BackupFolder folder, BackupManifest manifest, int rank) {
    public static Source verified(BackupFolder folder) {
      return new Source(folder, folder.verify(), 0);
    }

    /** Only for a backup of stopped disks. */
    DiskContents disks() {
      return manifest.disks() instanceof DiskContents it
          ? it
          : DiskContents.inferredFrom(folder, manifest);
    }

    boolean any(Predicate<ShardBackup> test) {
      return IntStream.range(0, Limits.SHARDS)
          .anyMatch(shard -> folder.read(manifest, shard).stream().anyMatch(test));
    }
  }

  /** Those of one rank come in the same order, however they were named. */
  private static final Comparator<Source> LATEST_FIRST =
      Comparator.comparingInt(Source::rank)
          .thenComparingInt(it -> it.manifest().topology().regions().size())
          .thenComparingLong(it -> it.manifest().topology().version())
          .thenComparingLong(it -> it.manifest().id())
          .reversed();

  private final RecoveryClient envoy;
  private final String cluster;
  private final List<Source> named;
  private final String heir;
  private final Set<String> givenUp;
  private final Erasures erasures = new Erasures();
  private final Set<RestoreAccount.Waiver> waived = new HashSet<>();
  private @Nullable Function<String, ClusterFence> fenceOf;
  private @Nullable BiFunction<BackupFolder, Long, ErasureList> listOf;
  private boolean acceptsLoss;
  private boolean ignoresDates;
  private boolean typesUnchanged;
  private boolean needsList;
  private boolean rehearsal;

  /**
   * @param sources of which no two are of the same regions, unless {@link #inOrder} has ranked them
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
    this.named = sources.stream().sorted(LATEST_FIRST).toList();
    this.heir = heir;
    this.givenUp = Set.copyOf(givenUp);
  }

  /** Some backups, followed by others of which each is newer than all before it. */
  public static List<Source> inOrder(List<Source> first, List<Source> newer) {
    List<Source> all = new ArrayList<>(first);
    newer.forEach(it -> all.add(new Source(it.folder(), it.manifest(), all.size() + 1)));
    return all;
  }

  /**
   * An operator's word that there is no backup of one moment, or none from after a drop, or that
   * tentative updates which cannot be ordered are given up.
   */
  public Restore acceptingLoss() {
    acceptsLoss = true;
    return this;
  }

  /** An operator's word that some of a lost region's last copies are given up. */
  public Restore without(RestoreAccount.Waiver waiver) {
    waived.add(waiver);
    return this;
  }

  /**
   * Leaves out the actors in the list of each backup's family.
   *
   * @param required whether it is refused if such a list is missing, and no survivor stands for it
   */
  public Restore heeding(BiFunction<BackupFolder, Long, ErasureList> lists, boolean required) {
    listOf = lists;
    needsList = required;
    return this;
  }

  /** An operator's word that the cluster's build has the source of an old backup's last. */
  public Restore withTypesUnchanged() {
    typesUnchanged = true;
    return this;
  }

  /** An operator's word that the backups are in order, whatever the clocks said. */
  public Restore ignoringDates() {
    ignoresDates = true;
    return this;
  }

  /** Gives a new cluster a family of its own, so that no other heeds what it erases. */
  public Restore asRehearsal() {
    rehearsal = true;
    return this;
  }

  /** Has a restore into a new cluster first power off the old one, by the fence for its name. */
  public Restore fencingBy(Function<String, ClusterFence> fenceOfCluster) {
    fenceOf = fenceOfCluster;
    return this;
  }

  public CompletableFuture<Tally> run(Consumer<String> progress) {
    return RetryPolicy.retry(envoy, "read the topology", envoy::latest)
        .thenCompose(
            topology -> {
              // A restore that would be refused must not stop the old cluster.
              var _ = begun(topology);
              readErasures(topology, progress);
              return fenceFormerCluster(topology);
            })
        .thenCompose(_ -> envoy.replace(this::begun))
        .thenCompose(begun -> carryOut(begun, progress));
  }

  private CompletableFuture<Tally> carryOut(Topology begun, Consumer<String> progress) {
    BackupSelection backups = new BackupSelection(begun, givenIn(begun));
    backups.leftOut().forEach(progress);
    return begun.awaitsBackup()
        ? new CutRestore(envoy, begun, backups.used().getFirst(), erasures, heir, progress).run()
        : new ActorRestore(envoy, begun, backups, erasures, acceptsLoss, progress).run();
  }

  /** The backup that a cluster started on counts as one of its own. */
  private List<Source> givenIn(Topology now) {
    List<Topology> heirs =
        Stream.concat(Stream.of(now), named.stream().map(it -> it.manifest().topology())).toList();
    List<Source> given = new ArrayList<>();
    for (Source source : named) {
      BackupManifest manifest =
          heirs.stream()
              .map(source.manifest()::asInheritedBy)
              .filter(it -> !it.equals(source.manifest()))
              .findFirst()
              .orElse(source.manifest());
      given.add(new Source(source.folder(), manifest, source.rank()));
    }
    return given;
  }

  /** The next topology, in which this attempt has begun. Throws if it must not. */
  private Topology begun(Topology topology) {
    if (LostRegions.open(topology).isEmpty()) {
      throw new RecoveryFailed(
          named.stream().anyMatch(it -> it.manifest().id() == topology.ancestry().backup())
              ? "The cluster has been restored from that backup already. 'tern status' shows whether it serves."
              : "No region is waiting to be restored. A restore never overwrites a region that runs: declare it lost first.");
    }
    Topology joined = topology.withWaitingJoined();
    List<Source> given = givenIn(topology);
    RestoreChecks checks = new RestoreChecks(joined, given);
    checks.requireFit(cluster);
    if (!ignoresDates) {
      checks.requireDatedInOrder();
    }
    Topology.Region taker = LostRegions.member(joined, heir);
    if (taker.standing() != Topology.Standing.ACTIVE) {
      throw new RecoveryFailed(heir + " is leaving. Name another heir.");
    }
    BackupSelection backups = new BackupSelection(joined, given);
    RestoreAccount.require(joined, backups, waived);
    Optional<Source> whole = backups.wholeCut();
    Optional<Source> exact =
        whole.filter(it -> CutRestore.missing(topology, it.manifest()).isEmpty());
    long loaded = topology.awaitsBackup() ? topology.ancestry().backup() : 0;
    if (loaded != 0 && exact.filter(it -> it.manifest().id() == loaded).isEmpty()) {
      throw new RecoveryFailed(
          "A restore from another backup was begun here, and some of its rows are in place. Nothing was changed. Finish it with that backup alone, or found a new cluster on empty disks.");
    }
    long origin = checks.origin();
    if (exact.isEmpty()) {
      checks.requireCovered(givenUp);
      checks.requireSameMoment();
    }
    if (!acceptsLoss) {
      checks.requireNoLoss(
          Instant.ofEpochMilli(envoy.loop().wallMs()),
          exact.isEmpty()
              ? whole.flatMap(it -> stuckTasks(topology, it)).stream().toList()
              : List.of());
    }
    long version = topology.version() + 1;
    SchemaHistory schemas = checks.withBackedUpSchemas();
    checks.requireCheckableTypes(typesUnchanged);
    long family = familyAfter(topology);
    if (exact.isPresent()) {
      Ancestry ancestry =
          topology.ancestry().withFamily(family).withBackup(exact.get().manifest().id());
      return new Topology(version, topology.regions(), schemas, ancestry);
    }
    long floor = given.stream().mapToLong(it -> it.manifest().topology().floor()).max().orElse(0);
    RestoreAttempt attempt =
        new RestoreAttempt(
            topology.nextEra(),
            envoy.loop().random().nextLong(),
            given.stream().map(it -> it.manifest().id()).toList(),
            origin,
            new BackupSelection(joined, given).earliestCut());
    List<Topology.Region> regions =
        LostRegions.advance(joined, it -> it.restoredBy(attempt, taker.id()));
    return new Topology(
        version,
        topology.awaitsDirectory() ? erasures.withBirthplacesRetired(regions, taker.id()) : regions,
        schemas,
        joined.ancestry().withFamily(family).withFloorAtLeast(floor));
  }

  /** What it costs to restore a whole backup without one region for each of its own. */
  private static Optional<String> stuckTasks(Topology topology, Source whole) {
    return topology.awaitsBackup() && whole.any(ShardBackup::hasUnfinishedTasks)
        ? Optional.of(
            "The new cluster has no region named %s, so the tasks that were running would be listed as stuck, and not be finished. Start one, even if it is to leave afterwards."
                .formatted(String.join(" or ", CutRestore.missing(topology, whole.manifest()))))
        : Optional.empty();
  }

  private long familyAfter(Topology topology) {
    if (rehearsal && topology.awaitsDirectory()) {
      return envoy.loop().random().nextLong() | 1;
    }
    return ofFormerClusters(topology)
        .findFirst()
        .map(it -> it.topology().family())
        .orElse(topology.ancestry().family());
  }

  /** The latest comes first. */
  private Stream<BackupManifest> ofFormerClusters(Topology topology) {
    return named.stream()
        .map(Source::manifest)
        .filter(it -> topology.awaitsDirectory() && !it.isOf(topology));
  }

  private void readErasures(Topology topology, Consumer<String> progress) {
    if (!(listOf instanceof BiFunction<BackupFolder, Long, ErasureList> lists)) {
      return;
    }
    Set<ErasureList> heeded = new LinkedHashSet<>();
    for (Source source : named) {
      heeded.add(lists.apply(source.folder(), source.manifest().topology().family()));
      heeded.add(lists.apply(source.folder(), topology.family()));
    }
    for (Source source : named) {
      long family = source.manifest().topology().family();
      if (needsList
          && !hasWitnessSince(source.manifest(), topology)
          && source.manifest().hasErasureList()
          && heeded.stream().noneMatch(it -> it.family() == family && it.exists())) {
        throw new RecoveryFailed(
            "The list of erased actors, %s, is missing, so any that were erased after the backup would come back. Nothing was changed. Copy it from the folder to which backups were written, or name that folder with --erasures. If it is lost, or nobody was erased, give --without-erasures."
                .formatted(lists.apply(source.folder(), family).path()));
      }
    }
    heeded.forEach(it -> it.read(progress).forEach(erasures::add));
  }

  /**
   * Whether some survivor surely knows of every erasure since a backup. One that joined later has
   * been sent the records too, but nothing shows that they came before their senders were lost.
   */
  private static boolean hasWitnessSince(BackupManifest backup, Topology now) {
    return !now.awaitsDirectory()
        && backup.topology().regions().stream()
            .anyMatch(it -> !it.standing().gone() && livesOn(it.id(), now));
  }

  /** A region that leaves gives its heir the records. */
  private static boolean livesOn(int region, Topology now) {
    return now.region(region) instanceof Topology.Region it
        && (!it.standing().gone()
            || (it.standing() == Topology.Standing.LEFT && livesOn(it.heir(), now)));
  }

  private CompletableFuture<Void> fenceFormerCluster(Topology topology) {
    List<BackupManifest> former = ofFormerClusters(topology).toList();
    if (former.isEmpty() || !(fenceOf instanceof Function<String, ClusterFence> fences)) {
      return CompletableFuture.allOf();
    }
    return new FormerCluster(former).powerOff(fences).thenRunAsync(() -> {}, envoy.loop()::execute);
  }
}
