package dev.tern.recovery;

import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.ClusterCut;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Copies one {@link ClusterCut} of some regions to a folder, while they serve. */
public final class Backup {
  private static final int TRIES = 6;

  /**
   * A random part of this passes between two tries, so that two backups stop spoiling each other.
   */
  private static final int MOST_PAUSE_MS = 2_000;

  private static final int SHARDS_CHECKED_AT_ONCE = 256;

  private final RecoveryClient envoy;
  private final String cluster;

  /** Those that were asked for, or none for all. */
  private final List<String> names;

  private final BackupFolder folder;
  private final Consumer<String> progress;
  private final Instant startedAt;

  /** By region id. */
  private final Map<Integer, Long> coldStartsAtRollCall = new HashMap<>();

  /** Null until a try has got as far as reading, so that an earlier failure leaves no folder. */
  private @Nullable BackupWriter writer;

  private Backup(
      RecoveryClient envoy,
      String cluster,
      List<String> names,
      BackupFolder folder,
      Consumer<String> progress) {
    this.envoy = envoy;
    this.cluster = cluster;
    this.names = names;
    this.folder = folder;
    this.progress = progress;
    this.startedAt = Instant.ofEpochMilli(envoy.loop().wallMs());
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
    return new Backup(envoy, cluster, regions, folder, progress).run(TRIES);
  }

  private CompletableFuture<BackupManifest> run(int triesLeft) {
    return look()
        .thenCompose(
            topology ->
                RetryPolicy.retry(envoy, "begin the backup", () -> callRoll(wantedIn(topology)))
                    .thenCompose(present -> new Attempt(topology, present).run(triesLeft)));
  }

  /** A host's own topology may lack a region, which a backup of all would silently leave out. */
  private CompletableFuture<Topology> look() {
    return names.isEmpty()
        ? RetryPolicy.retry(
            envoy,
            "learn from the directory which regions there are (--region needs none)",
            envoy::latest)
        : RetryPolicy.retry(envoy, "reach the cluster", envoy::look);
  }

  private List<Topology.Region> wantedIn(Topology topology) {
    List<Topology.Region> wanted =
        names.isEmpty()
            ? topology.regions().stream().filter(it -> !it.standing().gone()).toList()
            : names.stream().distinct().map(name -> LostRegions.member(topology, name)).toList();
    if (wanted.isEmpty()) {
      throw new RecoveryFailed("The cluster has no region yet. Wait until its nodes are ready.");
    }
    return wanted;
  }

  /** Leaves out the regions that are away, unless they were asked for by name. */
  private CompletableFuture<List<Topology.Region>> callRoll(List<Topology.Region> asked) {
    progress.accept("Reaching " + namesOf(asked));
    return ShardSweep.together(
            asked,
            region ->
                RollCall.answers(envoy, region, it -> coldStartsAtRollCall.put(region.id(), it)))
        .thenApply(
            answered -> {
              List<Topology.Region> away =
                  asked.stream().filter(it -> !answered.get(asked.indexOf(it))).toList();
              if (away.isEmpty()) {
                return asked;
              }
              if (!names.isEmpty() || away.equals(asked)) {
                progress.accept("No answer from " + namesOf(away));
                throw new TransientFailure(
                    "no answer from " + namesOf(away) + adviceOnLeases(away));
              }
              progress.accept("No answer from " + namesOf(away) + ", which this backup will lack");
              return asked.stream().filter(it -> !away.contains(it)).toList();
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

  private BackupWriter writer() {
    writer = writer == null ? BackupWriter.create(folder) : writer;
    return writer;
  }

  private CompletableFuture<BackupManifest> beginAgain(String flaw, int triesLeft) {
    if (writer != null) {
      writer.discard();
    }
    if (triesLeft == 0) {
      throw new RecoveryFailed(
          "The backup was begun %d times, and during the last %s. Take another."
              .formatted(TRIES, flaw));
    }
    progress.accept("Beginning again, because " + flaw);
    return envoy
        .pauseMs(envoy.loop().random().nextInt(MOST_PAUSE_MS))
        .thenCompose(_ -> run(triesLeft));
  }

  /** One try, with one cut. */
  private final class Attempt {
    private final Topology topology;
    private final List<Topology.Region> regions;
    private final CutReader reader;
    private final ClusterCut cut;

    /** The ids of those whose promotion could take back some of what was read. */
    private final Set<Integer> unshipped = new TreeSet<>();

    /** The ids of those whose stores may have gone back. */
    private final Set<Integer> untrusted = new TreeSet<>();

    Attempt(Topology topology, List<Topology.Region> regions) {
      this.topology = topology;
      this.regions = regions;
      this.reader = new CutReader(envoy, regions);
      this.cut = reader.cut();
      cut.requireColdStarts(coldStartsAtRollCall);
    }

    CompletableFuture<BackupManifest> run(int triesLeft) {
      CompletableFuture<BackupManifest> written =
          cut.take()
              .thenCompose(_ -> look())
              .thenCompose(this::copy)
              .thenCompose(
                  _ -> ShardSweep.run(envoy, "check", SHARDS_CHECKED_AT_ONCE, this::check, _ -> {}))
              .thenCompose(_ -> cut.confirm())
              .thenApply(_ -> finish());
      // The views are kept until the manifest is written, since an erasure waits for them.
      return CompletableFuture.anyOf(written, cut.lost())
          .handle((_, _) -> cut)
          .thenCompose(ClusterCut::release)
          .thenCompose(
              _ ->
                  cut.lost().isDone()
                      ? cut.lost().thenCompose(flaw -> beginAgain(flaw, triesLeft - 1))
                      : written.thenCompose(this::announce));
    }

    /**
     * The directory is not cut. A topology that stood from before the first view until after the
     * last is that of the cut.
     */
    private CompletableFuture<Void> copy(Topology afterCut) {
      if (afterCut.version() > topology.version()) {
        cut.lose("the regions, their standbys or their build changed");
      }
      reader.requireHeld();
      BackupWriter files = writer();
      progress.accept("Reading " + namesOf(regions) + " as of one cut");
      return ShardSweep.run(envoy, "back up", shard -> copy(shard, files), progress);
    }

    private CompletableFuture<Void> copy(int shard, BackupWriter files) {
      return ShardSweep.together(regions, region -> reader.read(region, shard))
          .thenAccept(
              stored -> {
                reader.requireHeld();
                files.write(shard, stored);
              });
    }

    private CompletableFuture<Void> check(int shard) {
      reader.requireHeld();
      return ShardSweep.together(regions, region -> check(region, shard)).thenRun(() -> {});
    }

    private CompletableFuture<Void> check(Topology.Region region, int shard) {
      return envoy
          .ask(region, shard, new RecoveryRequest.CheckCommits(!unshipped.contains(region.id())))
          .thenApply(RecoveryResponse.CommitsChecked.class::cast)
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

    private BackupManifest finish() {
      List<Integer> ids = regions.stream().map(Topology.Region::id).toList();
      return writer()
          .finishCut(
              cluster,
              startedAt,
              topology,
              ids,
              List.copyOf(unshipped),
              List.copyOf(untrusted),
              reader.cut().numberBorne());
    }

    /** The backup is sound whether or not its regions hear of it. */
    private CompletableFuture<BackupManifest> announce(BackupManifest manifest) {
      return ShardSweep.together(
              regions.stream().filter(it -> !untrusted.contains(it.id())).toList(),
              it -> envoy.ask(it, 0, new RecoveryRequest.NoteBackup()).handle((_, _) -> it))
          .thenApply(_ -> manifest);
    }
  }
}
