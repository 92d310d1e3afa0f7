package dev.tern.recovery;

import dev.tern.core.directory.RestoreAttempt;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.schema.UpgradeCheck;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.recovery.Restore.Source;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The reasons for which a restore is refused before it changes anything. */
final class RestoreChecks {
  private final Topology topology;
  private final List<Source> given;
  private final BackupSelection backups;

  /**
   * @param topology the cluster's, as it is before the restore begins
   */
  RestoreChecks(Topology topology, List<Source> given) {
    this.topology = topology;
    this.given = given;
    this.backups = new BackupSelection(topology, given);
  }

  /** Whether the backups can be used in this cluster at all, and with each other. */
  void requireFit(String cluster) {
    given.forEach(source -> requireFit(source, cluster));
    for (Source one : given) {
      for (Source other : given.subList(given.indexOf(one) + 1, given.size())) {
        if (one.rank() == other.rank() && overlap(one.manifest(), other.manifest())) {
          throw new RecoveryFailed(
              "%s and %s hold the same actors, and only you know which is of the history that is to go on. Nothing was changed. Give only the later, if it is whole. Otherwise give the earlier with --from, and the later with --newer."
                  .formatted(one.folder().path(), other.folder().path()));
        }
      }
    }
  }

  /** Disks that may have gone back are of no known age, and need no place in the order. */
  private static boolean overlap(BackupManifest one, BackupManifest other) {
    if (one.id() == other.id() || one.stopped() || other.stopped()) {
      return false;
    }
    return (one.isWhole() && other.perhapsStale().isEmpty())
        || (other.isWhole() && one.perhapsStale().isEmpty())
        || one.regions().stream()
            .anyMatch(
                it -> other.regions().contains(it) && !one.mayBeStale(it) && !other.mayBeStale(it));
  }

  /** The clocks decide only whether the operator is asked. */
  void requireDatedInOrder() {
    for (Source newer : given) {
      for (Source older : given) {
        if (older.rank() < newer.rank()
            && overlap(older.manifest(), newer.manifest())
            && older.manifest().startedAt().isAfter(newer.manifest().startedAt())) {
          throw new RecoveryFailed(
              "%s is named as newer than %s, but is dated before it. Nothing was changed. Name them in the other order, or if a clock was wrong, give --ignore-dates."
                  .formatted(newer.folder().path(), older.folder().path()));
        }
      }
    }
  }

  /**
   * Actors that go back together send their letters at once, and receivers of another age could
   * have had those. So the backups may change only if one that rules that out remains.
   */
  void requireSameMoment() {
    RestoreAttempt earlier = topology.latestRestore();
    if (!topology.awaitsDirectory() || earlier.equals(RestoreAttempt.NONE)) {
      return;
    }
    List<BackupManifest> former = ofFormerClusters().map(Source::manifest).toList();
    boolean same =
        former.stream().map(BackupManifest::id).allMatch(earlier.backups()::contains)
            && given.stream().map(it -> it.manifest().id()).toList().containsAll(earlier.backups());
    boolean apart =
        former.stream().anyMatch(it -> !it.isComplete() && earlier.backups().contains(it.id()));
    if (!same && !apart && given.stream().anyMatch(it -> it.any(ShardBackup::anyHasAffairs))) {
      throw new RecoveryFailed(
          "A restore from other backups was begun here, and its actors may be sending letters that those in these backups have had. Nothing was changed. Finish it with the same backups, or found a new cluster on empty disks.");
    }
  }

  /** A new cluster may lose a region of its own before its restore ends, and back that up too. */
  Stream<Source> ofFormerClusters() {
    return given.stream().filter(it -> !it.manifest().isOf(topology));
  }

  /** No later restore can add to one that has ended. */
  void requireCovered(Set<String> givenUp) {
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
  void requireNoLoss(Instant now, List<String> others) {
    List<String> losses = new ArrayList<>(others);
    if (topology.awaitsDirectory() && mayLackLetters(backups.used())) {
      losses.add(
          "These backups hold different regions at different times, so a letter that passed between them would be lost. If the old regions can still run, back them all up in one command, and give only that backup.");
    }
    for (Topology.Region lost : LostRegions.open(topology)) {
      if (!topology.awaitsDirectory() && outlastsTradeRecords(lost, now)) {
        losses.add(
            "The latest backup of %s is over a week old. The records of its trades since then have begun to expire, so some trades may stay half applied, unnamed. Give a later backup, if there is one."
                .formatted(lost.name()));
      }
    }
    SchemaHistory history = withBackedUpSchemas();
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
      if (!source.manifest().heldLetters() && source.any(ShardBackup::anyHasAffairs)) {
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
  private boolean outlastsTradeRecords(Topology.Region lost, Instant now) {
    Instant oldest = now.minus(Duration.ofSeconds(StoredOutcome.LASTING_S));
    return backups.latestStart(lost).filter(oldest::isAfter).isPresent();
  }

  /**
   * A letter that passed between two backups is in neither, and leaves no trace there. The old
   * cluster's disks may still have it, so this is the last chance to save it.
   */
  private static boolean mayLackLetters(List<Source> used) {
    return used.size() > 1
        && used.stream().anyMatch(it -> !it.manifest().isWhole())
        && used.stream().anyMatch(it -> it.any(ShardBackup::anyHasAffairs));
  }

  /**
   * What an attempt that was cut short has put into a new cluster stays there. So the next must go
   * on from the same cluster, whose backups then vouch for those of any before it.
   */
  long origin() {
    long earlier = topology.latestRestore().origin();
    List<Source> former = ofFormerClusters().toList();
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
  SchemaHistory withBackedUpSchemas() {
    SchemaHistory history = topology.schemas();
    for (Source source : backups.used()) {
      SchemaHistory backedUp = source.manifest().topology().schemas();
      String objection = history.objectionToRestoring(backedUp);
      if (!objection.isEmpty()) {
        throw new RecoveryFailed(
            "%s was written by another build. Found the cluster again with that build, or with one that keeps its data. %s"
                .formatted(source.folder().path(), objection));
      }
      history = history.afterRestoring(backedUp).givingUpDropsSince(backedUp);
      if (topology.awaitsDirectory() && backedUp.secret() != 0) {
        // Its tentative updates are run again, and must draw what their callers were shown.
        history = history.withSecret(backedUp.secret());
      }
    }
    return history;
  }

  /** A backup of an early release is held to the rules for the first build on its disks. */
  void requireCheckableTypes(boolean unchanged) {
    for (Source source : backups.used()) {
      SchemaHistory backedUp = source.manifest().topology().schemas();
      String objection = UpgradeCheck.objectionToRestoring(backedUp, topology.schemas(), unchanged);
      if (!objection.isEmpty()) {
        throw new RecoveryFailed(
            "%s was not restored. %s".formatted(source.folder().path(), objection));
      }
    }
  }

  private void requireFit(Source source, String cluster) {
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
}
