package dev.tern.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.core.Limits;
import dev.tern.core.directory.Topology;
import dev.tern.recovery.Restore.Source;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which of the backups that a restore is given it uses, and which of two is the later. It goes by
 * what they hold, and never by their dates or the order in which they were named.
 */
final class BackupSelection {
  /** How a snapshot stands to the history that the cluster went on with. */
  enum Branch {
    MAIN,
    /** A complete backup from after a loss or a promotion is given too, and may lack its actors. */
    OUTDATED,
    /** It may hold updates that a promotion gave up, whose versions were then used again. */
    GIVEN_UP,
    /** It may hold updates that a restore of its region gave up, by going without it. */
    PASSED_OVER
  }

  /** One snapshot of a region's shard, in a backup that is used. */
  record Reading(
      ShardBackup snapshot,
      BackupManifest manifest,
      int region,
      Branch branch,
      StoreProgress progress) {
    /** Whether the other has all that had happened here. */
    private boolean ledTo(Reading other) {
      return region == other.region && LATER.compare(this, other) <= 0;
    }

    boolean predates(Topology other) {
      return manifest.predatesPromotion(region, other);
    }
  }

  /** When a complete backup was taken. While one runs, only the progress can change. */
  private record Moment(int joined, int gone, int promotions, StoreProgress progress) {
    static final Comparator<Moment> BY_HISTORY =
        Comparator.comparingInt(Moment::joined)
            .thenComparingInt(Moment::gone)
            .thenComparingInt(Moment::promotions)
            .thenComparingLong(it -> it.progress.acceptedLosses());
    static final Comparator<Moment> ORDER = BY_HISTORY.thenComparing(Moment::progress);

    static Moment of(Source complete) {
      BackupManifest manifest = complete.manifest();
      int joined = manifest.topology().regions().size();
      int read = manifest.regions().size();
      return new Moment(
          joined,
          joined - read,
          manifest.topology().promotions(),
          IntStream.range(0, Limits.SHARDS)
              .boxed()
              .flatMap(shard -> complete.folder().read(manifest, shard).stream().limit(read))
              .map(ShardBackup::progress)
              .reduce(StoreProgress.NONE, StoreProgress::plus));
    }
  }

  /** Of two that are level, stopped disks have the copies as well. */
  private static final Comparator<Reading> LATER =
      Comparator.<Reading>comparingInt(it -> it.manifest.topology().standby(it.region).siteTerm())
          .thenComparing(Reading::progress)
          .thenComparing(it -> it.manifest.stopped());

  private final Topology now;
  private final List<Source> given;
  private final List<Source> used;

  /** Empty until {@link #rank}, and unless several backups {@link #goBackTogether}. */
  private final IdentityHashMap<BackupManifest, Moment> moments = new IdentityHashMap<>();

  BackupSelection(Topology now, List<Source> given) {
    this.now = now;
    this.given = given;
    this.used = given.stream().filter(it -> whyLeftOut(it.manifest()).isEmpty()).toList();
  }

  List<Source> used() {
    return used;
  }

  /** A line for each of the others. */
  List<String> leftOut() {
    return given.stream()
        .filter(it -> !used.contains(it))
        .map(it -> "Leaving out %s: %s.".formatted(it.folder().path(), whyLeftOut(it.manifest())))
        .toList();
  }

  /** The regions of which a backup may hold updates that a promotion gave up. */
  List<Integer> givenUpIn(BackupManifest backup) {
    return backup.regions().stream()
        .filter(backup::mayHoldUnshipped)
        .filter(region -> topologies().anyMatch(it -> backup.predatesPromotion(region, it)))
        .toList();
  }

  /**
   * Whether every actor goes back to one moment, so that no letter is in doubt. An actor that a new
   * cluster has restored and then lost has run since.
   */
  boolean goBackTogether() {
    return now.awaitsDirectory()
        && used.stream()
            .map(Source::manifest)
            .allMatch(it -> it.isComplete() && givenUpIn(it).isEmpty())
        && now.regions().stream().noneMatch(it -> it.standing().lost() && !it.former());
  }

  /**
   * Reads backups that go back together, to put them in one order for all shards. Delivering a
   * letter changes no version in its sender's shard, so that alone cannot tell. If neither of two
   * is the later in every shard, they ran at once, and no letter passed between them.
   */
  void rank() {
    if (used.size() > 1 && goBackTogether()) {
      used.forEach(it -> moments.put(it.manifest(), Moment.of(it)));
    }
  }

  /** All that is used of a shard. Of one region, the latest comes first. */
  List<Reading> read(int shard) {
    List<Reading> readings = new ArrayList<>();
    for (Source source : used) {
      BackupManifest manifest = source.manifest();
      List<ShardBackup> snapshots = source.folder().read(manifest, shard);
      int regions = manifest.regions().size();
      // Further rounds have only the actors that were on the move, or a rival history.
      for (int i = 0; i < snapshots.size(); i++) {
        int region = manifest.regions().get(i % regions);
        StoreProgress progress = snapshots.get(i % regions).progress();
        readings.add(
            new Reading(snapshots.get(i), manifest, region, branchOf(manifest, region), progress));
      }
    }
    List<Reading> rightful = readings.stream().filter(it -> !isPassedOver(it)).toList();
    readings.replaceAll(
        it ->
            isPassedOver(it) && rightful.stream().noneMatch(it::ledTo)
                ? new Reading(it.snapshot, it.manifest, it.region, Branch.PASSED_OVER, it.progress)
                : it);
    Comparator<Reading> later =
        moments.isEmpty()
            ? LATER
            : Comparator.comparing(it -> requireNonNull(moments.get(it.manifest)), Moment.ORDER);
    readings.sort(later.reversed());
    return readings;
  }

  private boolean isPassedOver(Reading reading) {
    return passedOver(reading.manifest, reading.region)
        .filter(this::hasRightfulBackups)
        .isPresent();
  }

  /**
   * The regions that were restored without a backup, which may hold what was given up then, and for
   * which nothing better is given.
   */
  List<String> neededThoughPassedOver(BackupManifest backup) {
    return backup.regions().stream()
        .flatMap(it -> passedOver(backup, it).stream())
        .filter(it -> !hasRightfulBackups(it))
        .map(Topology.Region::name)
        .toList();
  }

  private Optional<Topology.Region> passedOver(BackupManifest backup, int region) {
    return topologies()
        .flatMap(it -> Stream.ofNullable(it.region(region)))
        .filter(it -> !it.former() && it.standing() == Topology.Standing.RECOVERED)
        .filter(it -> !it.restore().backups().contains(backup.id()))
        .findFirst();
  }

  /** Whether all those of a region's restore are given again, or enough from after it. */
  private boolean hasRightfulBackups(Topology.Region restored) {
    List<BackupManifest> all = given.stream().map(Source::manifest).toList();
    List<BackupManifest> since =
        all.stream()
            .filter(it -> it.topology().is(restored.id(), Topology.Standing.RECOVERED))
            .toList();
    return all.stream().map(BackupManifest::id).toList().containsAll(restored.restore().backups())
        || new RestoreCoverage(now, since).lacking().isEmpty();
  }

  private Branch branchOf(BackupManifest backup, int region) {
    if (givenUpIn(backup).contains(region)) {
      return Branch.GIVEN_UP;
    }
    return moments.get(backup) instanceof Moment own
            && moments.values().stream().anyMatch(it -> Moment.BY_HISTORY.compare(own, it) < 0)
        ? Branch.OUTDATED
        : Branch.MAIN;
  }

  private String whyLeftOut(BackupManifest backup) {
    if (backup.stopped() && passedOver(backup, backup.regions().getFirst()).isPresent()) {
      return backup.regionNames().getFirst() + " has been restored without these disks";
    }
    List<Integer> promoted = givenUpIn(backup);
    List<BackupManifest> since =
        given.stream()
            .map(Source::manifest)
            .filter(it -> givenUpIn(it).isEmpty())
            .filter(
                it -> promoted.stream().anyMatch(id -> backup.predatesPromotion(id, it.topology())))
            .toList();
    return backup.regions().stream().allMatch(id -> since.stream().anyMatch(it -> it.holds(id)))
            && new RestoreCoverage(now, since).lacking().isEmpty()
        ? "it may hold updates that a promotion gave up, and the backups from after that have the rest"
        : "";
  }

  /** A new cluster knows of the old one's promotions and restores only from the backups. */
  private Stream<Topology> topologies() {
    return Stream.concat(Stream.of(now), given.stream().map(it -> it.manifest().topology()));
  }
}
