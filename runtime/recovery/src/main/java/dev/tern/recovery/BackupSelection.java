package dev.tern.recovery;

import dev.tern.core.directory.RestoreAttempt;
import dev.tern.core.directory.Topology;
import dev.tern.recovery.Restore.Source;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which of the backups that a restore is given it uses. Which of two is the later, the operator has
 * said: nothing in them tells an earlier backup from one of a history that was given up.
 */
final class BackupSelection {
  /** How a snapshot stands to the history that the cluster went on with. */
  enum Branch {
    MAIN,
    /** It may hold updates that a promotion gave up, whose versions were then used again. */
    GIVEN_UP,
    /** It may hold updates that a restore of its region gave up, by going without it. */
    PASSED_OVER
  }

  /** One snapshot of a region's shard, in a backup that is used. */
  record Reading(ShardBackup snapshot, Source source, int region, Branch branch) {
    BackupManifest manifest() {
      return source.manifest();
    }

    boolean predates(Topology other) {
      return manifest().predatesPromotion(region, other);
    }

    Reading with(ShardBackup rows) {
      return new Reading(rows, source, region, branch);
    }

    /** Only then do their marks compare. */
    boolean isOfSameStore(Reading other) {
      return region == other.region
          && branch == other.branch
          && manifest().isOf(other.manifest().topology())
          && !predates(other.manifest().topology())
          && !other.predates(manifest().topology());
    }
  }

  private final Topology now;
  private final List<Source> given;
  private final List<Source> used;
  private final Supersession supersession = new Supersession();

  BackupSelection(Topology now, List<Source> given) {
    this.now = now;
    this.given = given;
    this.used = given.stream().filter(it -> whyLeftOut(it).isEmpty()).toList();
  }

  List<Source> used() {
    return used;
  }

  /**
   * When the latest backup of a region began. Stopped disks may be of any age, and do not count.
   */
  Optional<Instant> latestStart(Topology.Region region) {
    return used.stream()
        .map(Source::manifest)
        .filter(it -> !it.stopped() && it.regions().contains(region.id()))
        .map(BackupManifest::startedAt)
        .max(Comparator.naturalOrder());
  }

  /** See {@link RestoreAttempt#cut}. */
  long earliestCut() {
    List<BackupManifest> all = used.stream().map(Source::manifest).toList();
    boolean haveAll =
        LostRegions.open(now).stream()
            .allMatch(
                region -> region.former() || all.stream().anyMatch(it -> it.holds(region.id())));
    long cut = all.stream().mapToLong(BackupManifest::cutNumber).min().orElse(0);
    return haveAll && cut != 0 ? cut : RestoreAttempt.BEFORE_ALL_CUTS;
  }

  /** A line for each of the others. */
  List<String> leftOut() {
    return given.stream()
        .filter(it -> !used.contains(it))
        .map(it -> "Leaving out %s: %s.".formatted(it.folder().path(), whyLeftOut(it)))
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
        && used.size() <= 1
        && used.stream()
            .map(Source::manifest)
            .allMatch(it -> it.isComplete() && givenUpIn(it).isEmpty())
        && now.regions().stream().noneMatch(it -> it.standing().lost() && !it.former());
  }

  /** The one backup that a new cluster uses, if that is a cut of all its regions. */
  Optional<Source> wholeCut() {
    return used.stream()
        .filter(it -> now.awaitsDirectory() && used.size() == 1 && it.manifest().isWholeCut())
        .findAny();
  }

  /** All that is used of a shard. */
  List<Reading> read(int shard) {
    List<Reading> readings = new ArrayList<>();
    for (Source source : used) {
      BackupManifest manifest = source.manifest();
      List<ShardBackup> snapshots = source.folder().read(manifest, shard);
      // Further rounds have only the actors that were on the move, or a rival history.
      for (int i = 0; i < snapshots.size(); i++) {
        int region = manifest.regions().get(i % manifest.regions().size());
        readings.add(new Reading(snapshots.get(i), source, region, branchOf(manifest, region)));
      }
    }
    return supersession.applyTo(readings, shard);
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
    if (passedOver(backup, region).filter(this::hasRightfulBackups).isPresent()) {
      return Branch.PASSED_OVER;
    }
    return givenUpIn(backup).contains(region) ? Branch.GIVEN_UP : Branch.MAIN;
  }

  /** Whether it has every actor, and nothing that was given up. */
  private boolean suffices(BackupManifest backup) {
    return backup.isComplete()
        && givenUpIn(backup).isEmpty()
        && backup.regions().stream().allMatch(it -> passedOver(backup, it).isEmpty());
  }

  /**
   * Disks that may have gone back have no place in the operator's order. So a backup replaces them
   * only if it shows that their site had ended by then.
   */
  private boolean replaces(Source whole, Source other) {
    Topology then = whole.manifest().topology();
    BackupManifest backup = other.manifest();
    return suffices(whole.manifest())
        && backup.regions().stream()
            .allMatch(
                it ->
                    backup.mayBeStale(it)
                        ? then.gone(it) || backup.predatesPromotion(it, then)
                        : whole.rank() > other.rank());
  }

  private String whyLeftOut(Source source) {
    BackupManifest backup = source.manifest();
    if (given.stream().anyMatch(it -> replaces(it, source))) {
      return "a newer backup is whole";
    }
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
