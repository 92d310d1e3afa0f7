package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.ActorId;
import dev.tern.core.Formats;
import dev.tern.core.Limits;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Copies regions to a folder while they serve. Each shard is copied as of one instant, and no
 * letter passes between the first of those instants and the last.
 */
public final class Backup {
  private static final int CHASES = 10;
  private static final int TRIES = 3;
  private static final int SHARDS_CHECKED_AT_ONCE = 256;

  private final RecoveryClient envoy;
  private final BackupFolder folder;

  /** Those that are to be read. A backup of all does without those that are away. */
  private List<Topology.Region> regions;

  /** Those that were asked for, or none for all. */
  private final List<String> names;

  private final String[] digests = new String[Limits.SHARDS];
  private final Set<Integer> unshipped = new TreeSet<>();
  private final Set<Integer> untrusted = new TreeSet<>();
  private final Topology atStart;
  private Topology topology;
  private long actors;
  private long inTransit;

  private Backup(RecoveryClient envoy, BackupFolder folder, Topology topology, List<String> names) {
    this.envoy = envoy;
    this.folder = folder;
    this.atStart = topology;
    this.topology = topology;
    this.names = names;
    this.regions =
        names.isEmpty()
            ? members()
            : names.stream().distinct().map(name -> LostRegions.member(topology, name)).toList();
  }

  /**
   * @param regions their names, or none for all
   */
  public static CompletableFuture<BackupManifest> take(
      RecoveryClient envoy,
      String cluster,
      List<String> regions,
      BackupFolder folder,
      Consumer<String> progress) {
    Instant startedAt = Instant.ofEpochMilli(envoy.loop().wallMs());
    return look(envoy, regions)
        .thenCompose(topology -> new Backup(envoy, folder, topology, regions).run(TRIES, progress))
        .thenCompose(backup -> backup.announce(backup.finish(cluster, startedAt)));
  }

  /** The backup is sound whether or not its regions hear of it. */
  private CompletableFuture<BackupManifest> announce(BackupManifest manifest) {
    return ShardSweep.together(
            regions.stream().filter(it -> inTransit == 0 && !untrusted.contains(it.id())).toList(),
            it -> envoy.ask(it, 0, new RecoveryRequest.NoteBackup()).handle((_, _) -> it))
        .thenApply(_ -> manifest);
  }

  /** A host's own topology may lack a region, which a backup of all would silently leave out. */
  private static CompletableFuture<Topology> look(RecoveryClient envoy, List<String> names) {
    return names.isEmpty()
        ? RetryPolicy.retry(
            envoy.loop(),
            "learn from the directory which regions there are (--region needs none)",
            envoy::latest)
        : RetryPolicy.retry(envoy.loop(), "reach the cluster", envoy::look);
  }

  /** Answers with the try that nothing spoiled. */
  private CompletableFuture<Backup> run(int triesLeft, Consumer<String> progress) {
    if (regions.isEmpty()) {
      throw new RecoveryFailed("The cluster has no region yet. Wait until its nodes are ready.");
    }
    return RetryPolicy.retry(envoy.loop(), "begin the backup", () -> callRoll(progress))
        .thenCompose(_ -> read(triesLeft, progress));
  }

  /** Leaves out the regions that are away, unless they were asked for by name. */
  private CompletableFuture<Void> callRoll(Consumer<String> progress) {
    List<Topology.Region> asked = regions;
    progress.accept("Reaching " + namesOf(asked));
    return ShardSweep.together(asked, region -> RollCall.answers(envoy, region))
        .thenAccept(
            answered -> {
              List<Topology.Region> away =
                  asked.stream().filter(it -> !answered.get(asked.indexOf(it))).toList();
              if (away.isEmpty()) {
                return;
              }
              if (!names.isEmpty() || away.equals(asked)) {
                progress.accept(
                    "No answer from " + namesOf(away) + "; no letter is held meanwhile");
                throw new TransientFailure(
                    "no answer from " + namesOf(away) + adviceOnLeases(away));
              }
              progress.accept("No answer from " + namesOf(away) + ", which this backup will lack");
              regions = asked.stream().filter(it -> !away.contains(it)).toList();
            });
  }

  private static String adviceOnLeases(List<Topology.Region> away) {
    return away.stream().anyMatch(it -> it.standby().lease().seconds() > 0)
        ? "; a region whose lease has run out serves nothing, so stop its nodes and use 'tern backup --stopped'"
        : "";
  }

  private static String namesOf(List<Topology.Region> regions) {
    return regions.stream().map(Topology.Region::name).collect(Collectors.joining(", "));
  }

  private CompletableFuture<Backup> read(int triesLeft, Consumer<String> progress) {
    progress.accept("Holding the letters of " + namesOf(regions) + ", and reading their shards");
    LetterPause pause = new LetterPause(envoy, regions);
    CompletableFuture<String> read =
        pause
            .begin()
            .thenRun(pause::requireInForce)
            .thenRun(folder::create)
            .thenCompose(
                _ -> ShardSweep.run(envoy.loop(), "back up", shard -> copy(shard, pause), progress))
            .thenCompose(
                _ -> pause.lasted().thenCombine(checkCaptures(pause), (lasted, _) -> lasted))
            .thenApply(
                lasted ->
                    lasted ? "" : "a shard was out of reach for so long that it let its letters go")
            .applyToEither(
                pause.silent().thenApply(it -> it.name() + " fell silent"), flaw -> flaw);
    return read.handle((_, _) -> pause)
        .thenCompose(LetterPause::end)
        .thenCompose(_ -> read)
        .thenCompose(_ -> lookAgain())
        .thenCompose(
            _ -> {
              String flaw = read.join().isEmpty() ? newcomers() : read.join();
              if (flaw.isEmpty()) {
                return completedFuture(this);
              }
              IntStream.range(0, Limits.SHARDS)
                  .filter(it -> digests[it] != null)
                  .forEach(folder::delete);
              if (triesLeft == 1) {
                throw new RecoveryFailed(
                    "The backup was begun %d times, and during the last %s. Take another."
                        .formatted(TRIES, flaw));
              }
              progress.accept("Beginning again, because " + flaw);
              return new Backup(envoy, folder, topology, names).run(triesLeft - 1, progress);
            });
  }

  private CompletableFuture<Void> copy(int shard, LetterPause pause) {
    pause.requireInForce();
    return snapshots(shard)
        .thenCompose(first -> chase(shard, new ArrayList<>(first), inTransit(first), CHASES))
        .thenAccept(
            all -> {
              pause.requireInForce();
              digests[shard] = folder.write(shard, all);
              actors += held(all).size();
            });
  }

  /**
   * Finds the regions whose promotion could take back some of what was read, and those whose stores
   * may have gone back.
   */
  private CompletableFuture<Void> checkCaptures(LetterPause pause) {
    return ShardSweep.run(
        envoy.loop(),
        "check",
        SHARDS_CHECKED_AT_ONCE,
        shard -> {
          pause.requireInForce();
          return ShardSweep.together(regions, region -> checkCapture(region, shard))
              .thenRun(() -> {});
        },
        _ -> {});
  }

  private CompletableFuture<Void> checkCapture(Topology.Region region, int shard) {
    return envoy
        .ask(region, shard, new RecoveryRequest.CheckCapture(!unshipped.contains(region.id())))
        .thenApply(RecoveryResponse.CaptureChecked.class::cast)
        .thenAccept(
            checked -> {
              if (!checked.shipped()) {
                unshipped.add(region.id());
              }
              if (!checked.trusted()) {
                untrusted.add(region.id());
              }
            });
  }

  /**
   * The regions are not read at the same instant, so an actor that moved may have been read in its
   * new region before it came, and in its old one after it went. Then they are read again.
   */
  private CompletableFuture<List<ShardBackup>> chase(
      int shard, List<ShardBackup> all, Set<ActorId> missing, int chasesLeft) {
    if (missing.isEmpty() || chasesLeft == 0) {
      inTransit += missing.size();
      return completedFuture(all);
    }
    return snapshots(shard)
        .thenCompose(
            again -> {
              again.forEach(snapshot -> all.add(snapshot.of(missing)));
              return chase(shard, all, inTransit(all), chasesLeft - 1);
            });
  }

  /**
   * The manifest must list a region that joined meanwhile, or a new cluster would give its id,
   * which keys and sequencers in the backup may bear, to another.
   */
  private CompletableFuture<Void> lookAgain() {
    return look(envoy, names)
        .thenAccept(latest -> topology = latest.version() > topology.version() ? latest : topology);
  }

  private List<Topology.Region> members() {
    return topology.regions().stream().filter(region -> !region.standing().gone()).toList();
  }

  private CompletableFuture<List<ShardBackup>> snapshots(int shard) {
    return ShardSweep.together(regions, region -> ShardBackup.take(envoy, region, shard));
  }

  /**
   * The actors that no snapshot holds, although the latest pointer leads to a region that is
   * wanted.
   */
  private Set<ActorId> inTransit(List<ShardBackup> snapshots) {
    Map<ActorId, Location> latest = latestLocations(snapshots);
    latest.keySet().removeAll(held(snapshots));
    latest.values().removeIf(at -> at.generation() == 1 || !leadsToWanted(at.region()));
    return latest.keySet();
  }

  /**
   * A handover to a region that has left goes to its heir, and its pointer still names the leaver.
   * A pointer to a lost region leads nowhere: its actor is to start afresh.
   */
  private boolean leadsToWanted(int region) {
    return wanted(region)
        || (topology.region(region) instanceof Topology.Region it
            && it.standing() == Topology.Standing.LEFT
            && leadsToWanted(it.heir()));
  }

  private boolean wanted(int region) {
    return regions.stream().anyMatch(it -> it.id() == region);
  }

  private static Map<ActorId, Location> latestLocations(List<ShardBackup> snapshots) {
    Map<ActorId, Location> latest = new HashMap<>();
    snapshots.stream()
        .flatMap(ShardBackup::sightings)
        .forEach(
            it ->
                latest.merge(
                    it.actor(),
                    it.location(),
                    BinaryOperator.maxBy(Comparator.comparingLong(Location::generation))));
    return latest;
  }

  /**
   * A handover that was never acknowledged may be long out of date. It stands for its actor only
   * while no region knows of a later move.
   */
  private static Set<ActorId> held(List<ShardBackup> snapshots) {
    Map<ActorId, Location> latest = latestLocations(snapshots);
    return snapshots.stream()
        .flatMap(ShardBackup::sightings)
        .filter(
            it ->
                it.kind() == LocationReport.Kind.RESIDENT
                    || (it.kind() == LocationReport.Kind.MOVING
                        && it.location().generation()
                            == requireNonNull(latest.get(it.actor())).generation()))
        .map(LocationReport::actor)
        .collect(Collectors.toSet());
  }

  /** Says which region's actors the manifest would claim to hold, and were not read, if any. */
  private String newcomers() {
    for (Topology.Region region : topology.regions()) {
      int id = region.id();
      if (region.standby().siteTerm() > atStart.standby(id).siteTerm()) {
        return region.name() + " was promoted";
      }
      if (wanted(id)) {
        continue;
      }
      if (names.isEmpty() && atStart.lacks(id)) {
        return region.name() + " joined";
      }
      if (wanted(topology.successor(id)) && !wanted(atStart.successor(id))) {
        return "the actors of " + region.name() + " passed to its heir";
      }
    }
    return "";
  }

  private BackupManifest finish(String cluster, Instant startedAt) {
    List<Integer> ids = regions.stream().map(Topology.Region::id).toList();
    BackupManifest manifest =
        new BackupManifest(
            Formats.BACKUP.newest(),
            BackupLayout.CURRENT,
            cluster,
            startedAt,
            topology,
            ids,
            actors,
            inTransit,
            List.of(digests),
            false,
            List.copyOf(unshipped),
            List.copyOf(untrusted),
            false);
    folder.finish(manifest);
    return manifest;
  }
}
