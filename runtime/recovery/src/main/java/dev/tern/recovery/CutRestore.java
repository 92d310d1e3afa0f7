package dev.tern.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.core.Check;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Region;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Address;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.store.Store;
import dev.tern.core.store.StoredShard;
import dev.tern.recovery.Restore.Source;
import dev.tern.recovery.Restore.Tally;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Starts a new cluster on one whole backup, as after a power cut. Every protocol bears that, so no
 * task, trade or letter needs any care. journal/restore-as-power-cut.md has the argument.
 *
 * <p>The regions wait without ids. Once the topology names the backup, each shard is {@linkplain
 * #load loaded}. Then one change of the topology {@linkplain #started starts} them all.
 */
final class CutRestore {
  private static final int PART_BYTES = 1 << 20;
  private static final int SHARDS_ASKED_AT_ONCE = 256;
  private static final int PASSED_OVER_MS = 30_000;

  private final Map<Address, Long> passedOverUntilMs = new HashMap<>();
  private final RecoveryClient envoy;
  private final Topology loading;
  private final Source source;
  private final BackupManifest manifest;
  private final Erasures erasures;
  private final Region heir;
  private final Consumer<String> progress;

  /**
   * @param loading the topology that first named the backup
   * @param heirName the region that is to keep the marks of erased actors, if the backup has it
   */
  CutRestore(
      RecoveryClient envoy,
      Topology loading,
      Source source,
      Erasures erasures,
      String heirName,
      Consumer<String> progress) {
    this.envoy = envoy;
    this.loading = loading;
    this.source = source;
    this.manifest = source.manifest();
    this.erasures = erasures;
    this.progress = progress;
    this.heir =
        manifest.topology().regions().stream()
            .filter(it -> it.standing() == Standing.ACTIVE)
            .max(Comparator.comparing(it -> it.name().equals(heirName)))
            .orElseThrow();
  }

  /** The names of a backup's regions for which none is waiting. */
  static List<String> missing(Topology topology, BackupManifest backup) {
    return backup.regionNames().stream().filter(it -> !topology.isWaiting(it)).toList();
  }

  CompletableFuture<Tally> run() {
    return ShardSweep.run(envoy, "restore", this::load, progress)
        .thenCompose(_ -> envoy.replace(this::started))
        .thenCompose(this::awaitService)
        .thenApply(_ -> new Tally(manifest.actors(), 0, 0, true));
  }

  private CompletableFuture<Void> load(int shard) {
    CutShard cut = new CutShard(manifest, source.folder().readStored(manifest, shard));
    List<String> erased = cut.erase(erasures, shard, heir.id());
    return ShardSweep.together(manifest.regions(), it -> load(shard, it, cut.toLoadIn(it)))
        .thenRun(() -> erased.forEach(progress));
  }

  /** A shard with no rows has its epoch raised all the same. */
  private CompletableFuture<Void> load(int shard, int region, StoredShard stored) {
    Region machines = waitingFor(manifest.region(region), loading);
    List<List<Store.Entry>> parts =
        stored.rows().isEmpty()
            ? List.of(List.of())
            : Batches.of(stored.rows(), Store.Entry::sizeBytes, PART_BYTES);
    return Batches.inTurn(
        parts,
        rows -> {
          var part = new RecoveryRequest.Load(manifest.id(), new StoredShard(stored.epoch(), rows));
          return RetryPolicy.retry(
              envoy, "restore shard " + shard, () -> send(machines, shard, part));
        });
  }

  /** Any seed will do, but one that has just failed may be down. */
  private CompletableFuture<RecoveryResponse> send(
      Region machines, int shard, RecoveryRequest.Load part) {
    long nowMs = envoy.loop().millis();
    List<Address> sound =
        machines.seeds().stream()
            .filter(it -> passedOverUntilMs.getOrDefault(it, nowMs) <= nowMs)
            .toList();
    List<Address> hosts = sound.isEmpty() ? machines.seeds() : sound;
    Address host = hosts.get(envoy.loop().random().nextInt(hosts.size()));
    return envoy
        .askWaiting(host, shard, part)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                passedOverUntilMs.put(host, envoy.loop().millis() + PASSED_OVER_MS);
              }
            });
  }

  private static Region waitingFor(Region old, Topology topology) {
    return topology.ancestry().waiting().stream()
        .filter(it -> it.name().equals(old.name()))
        .findAny()
        .orElseThrow();
  }

  /**
   * The backup's topology on the new machines. Their standbys are filled anew, and the directory is
   * given the names by the shards.
   */
  private Topology started(Topology latest) {
    Check.that(latest.ancestry().backup() == manifest.id(), "a restore has changed its backup");
    if (!latest.awaitsBackup()) {
      return latest;
    }
    Topology then = manifest.topology();
    List<Region> regions = new ArrayList<>();
    for (Region old : then.regions()) {
      regions.add(
          old.standing().gone() ? withNoMachines(old) : old.takenOverBy(waitingFor(old, latest)));
    }
    // The old cluster may have given out these ids after the backup.
    while (regions.size() < latest.regions().size()) {
      Region unused = latest.regions().get(regions.size());
      regions.add(withNoMachines(unused.with(Standing.LEFT, heir.id())));
    }
    regions = new ArrayList<>(erasures.withBirthplacesRetired(regions, heir.id()));
    for (Region extra : latest.ancestry().waiting()) {
      if (!manifest.regionNames().contains(extra.name())) {
        regions.add(
            new Region(regions.size() + 1, extra.name(), Standing.ACTIVE, 0, List.of())
                .takenOverBy(extra));
      }
    }
    return new Topology(
        Math.max(latest.version(), then.version()) + 1,
        List.copyOf(regions),
        latest.schemas(),
        latest
            .ancestry()
            .withWaiting(List.of())
            .withPromotions(then.promotions() + 1)
            .withFloorAtLeast(then.floor()));
  }

  /** It gets another token, so that no backup of the old cluster passes for one of this. */
  private Region withNoMachines(Region gone) {
    RandomGenerator random = envoy.loop().random();
    long token = gone.former() ? 0 : random.nextLong() | 1;
    return gone.takenOverBy(new Region(0, "", gone.standing(), 0, List.of(), token));
  }

  private CompletableFuture<Void> awaitService(Topology started) {
    progress.accept("Every shard is loaded. Starting the regions");
    List<Region> living = started.regions().stream().filter(it -> !it.standing().gone()).toList();
    return ShardSweep.together(living, it -> Standbys.bindShards(envoy, started, it))
        .thenCompose(
            _ ->
                ShardSweep.run(
                    envoy,
                    "give the directory the names of",
                    SHARDS_ASKED_AT_ONCE,
                    shard ->
                        envoy
                            .ask(
                                requireNonNull(started.region(heir.id())),
                                shard,
                                new RecoveryRequest.CheckNames())
                            .thenAccept(_ -> {}),
                    _ -> {}));
  }
}
