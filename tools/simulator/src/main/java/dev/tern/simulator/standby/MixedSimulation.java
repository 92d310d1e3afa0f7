package dev.tern.simulator.standby;

import dev.tern.core.directory.Topology;
import dev.tern.core.shard.HostStats;
import dev.tern.recovery.Backup;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.LostRegions;
import dev.tern.recovery.RecoveryClient;
import dev.tern.recovery.Restore;
import dev.tern.recovery.RestoreAccount;
import dev.tern.recovery.StoppedBackup;
import dev.tern.simulator.recovery.MemoryBackupFiles;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed: under a {@link MixedWorkload}, regions with standbys are backed up, promoted, lost and
 * restored, and leave. At last every backup, in any order, is restored into a new cluster.
 */
public final class MixedSimulation {
  private static final List<String> NAMES =
      List.of("virginia", "frankfurt", "tokyo", "sydney", "saopaulo");
  private static final long COMMAND_MS = 600_000;

  /** Longer than a task pauses between two runs, so that no trade is made during an audit. */
  private static final long QUIET_MS = 45_000;

  private final World world;
  private final StandbyCluster sites;
  private final MixedWorkload workload;
  private final List<Restore.Source> backups = new ArrayList<>();

  /** Of sites that were given up since the last whole backup. A restore would refuse them. */
  private final List<Restore.Source> oldSites = new ArrayList<>();

  /** The deals that the last audit found, and those that the last whole backup must hold. */
  private Set<Long> audited = Set.of();

  private Set<Long> backedUp = Set.of();
  private int folders;

  private MixedSimulation(World world) {
    this.world = world;
    sites = new StandbyCluster(world, true);
    sites.cluster.deployUnchecked(MixedWorkload.TYPES);
    NAMES.forEach(
        name ->
            sites.cluster.start(
                new RegionShape(name, 1, 1, world.random().nextInt(1, 3), 1 << 20)));
    workload = new MixedWorkload(sites);
  }

  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    return report(seed, trace, world -> new MixedSimulation(world).play());
  }

  static SeedReport report(long seed, @Nullable Consumer<String> trace, Consumer<World> play) {
    World world = new World(seed);
    world.traceTo(trace);
    Throwable failure = null;
    try {
      play.accept(world);
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    return new SeedReport(
        seed, failure, world.digest(), world.millis(), world.turns(), world.counters());
  }

  private void play() {
    sites.awaitServing();
    sites.awaitProtected();
    amidLoad(this::backUp);
    List<Runnable> events =
        new ArrayList<>(List.of(this::promote, this::leave, this::loseAndRestore));
    Collections.shuffle(events, world.random());
    for (Runnable event : events) {
      sites.awaitProtected();
      amidLoad(event);
      if (world.chance(0.5)) {
        amidLoad(this::backUp);
      }
    }
    amidLoad(this::backUp);
    MixedWorkload.require(
        sites.cluster.count(HostStats.Event.SHARD_CRASHED) == 0, "a shard crashed");
    restoreIntoANewCluster();
  }

  private void amidLoad(Runnable event) {
    workload.run(true);
    world.runForMs(world.random().nextLong(2000, 8000));
    event.run();
    world.runForMs(world.random().nextLong(3000));
    workload.run(false);
    world.runForMs(QUIET_MS);
    audit(sites);
    workload.auditKeys();
  }

  private void audit(StandbyCluster in) {
    Set<Long> found = workload.auditTrades(in);
    MixedWorkload.require(
        found.containsAll(audited),
        "deals were lost: " + audited.stream().filter(it -> !found.contains(it)).toList());
    audited = found;
  }

  private void backUp() {
    BackupFolder folder = newFolder();
    command(
        sites,
        sites.any(machines()),
        envoy -> Backup.take(envoy, "tern", List.of(), folder, _ -> {}));
    backups.addAll(oldSites);
    oldSites.clear();
    backups.add(Restore.Source.verified(folder));
    backedUp = audited;
  }

  private void promote() {
    SimRegion victim = sites.any(machines());
    SimLinks.Cut cut = StandbyCluster.cutOff(victim.name());
    sites.cluster.links().add(cut);
    world.runForMs(world.random().nextLong(20_000));
    BackupFolder folder = newFolder();
    if (world.chance(0.5)) {
      StoppedBackup.take(victim.store().asStopped(), "tern", Instant.EPOCH, folder);
    } else {
      command(
          sites,
          victim,
          envoy -> Backup.take(envoy, "tern", List.of(victim.name()), folder, _ -> {}));
    }
    oldSites.add(Restore.Source.verified(folder));
    destroy(victim);
    sites.cluster.links().remove(cut);
    sites.finish(sites.promote(sites.any(machines()), victim.name(), sites::powerOff));
  }

  private void leave() {
    SimRegion leaver = sites.any(withoutGuests());
    SimRegion heir = sites.any(sites.sites().stream().filter(it -> it != leaver).toList());
    sites.await(
        () -> {
          if (leaver.is(Topology.Standing.ACTIVE)) {
            sites.any(leaver.nodes()).requestLeave(heir.name());
          }
          return leaver.is(Topology.Standing.LEFT);
        },
        leaver.name() + " to leave");
    destroy(leaver);
  }

  private void loseAndRestore() {
    SimRegion victim = sites.any(withoutGuests().stream().filter(machines()::contains).toList());
    // Some voters will have heard its last decisions, and others not.
    sites
        .cluster
        .links()
        .add(
            StandbyCluster.between(
                victim.name(),
                sites.any(machines().stream().filter(it -> it != victim).toList()).name()));
    world.runForMs(world.random().nextLong(500));
    // With its disks, the region has lost nothing.
    boolean disksLeft = world.chance(0.5);
    if (disksLeft) {
      BackupFolder folder = newFolder();
      StoppedBackup.take(victim.store().asStopped(), "tern", Instant.EPOCH, folder);
      backups.add(Restore.Source.verified(folder));
      world.count("mixed: a lost region's disks were restored");
    }
    destroy(victim);
    command(
        sites,
        sites.any(machines()),
        envoy -> LostRegions.declare(envoy, victim.name(), sites::powerOff));
    restore(sites, "tern", it -> it.without(RestoreAccount.Waiver.STANDBY));
    if (!disksLeft) {
      audited = backedUp;
    }
  }

  private void restoreIntoANewCluster() {
    List<String> names = sites.sites().stream().map(SimRegion::name).toList();
    // With fewer regions it goes actor by actor, and lists the tasks that were running.
    boolean fewer = world.chance(0.5);
    sites.cluster.regions().forEach(SimRegion::destroy);
    StandbyCluster next = new StandbyCluster(world, false);
    next.cluster.deployUnchecked(MixedWorkload.TYPES);
    next.cluster.succeed(NAMES.size());
    for (String name : fewer ? NAMES.subList(0, 1) : names) {
      next.cluster.start(new RegionShape(name, 1, 1, 1, 1 << 20));
    }
    next.awaitServing();
    restore(next, "tern-2", fewer ? Restore::acceptingLoss : UnaryOperator.identity());
    audited = backedUp;
    world.runForMs(QUIET_MS);
    audit(next);
  }

  private void restore(StandbyCluster in, String cluster, UnaryOperator<Restore> choices) {
    // An old site's disks are of no known age, and may be named before or after any other.
    List<Restore.Source> disks = backups.stream().filter(it -> it.manifest().stopped()).toList();
    List<Restore.Source> others = backups.stream().filter(it -> !disks.contains(it)).toList();
    List<Restore.Source> sources =
        world.chance(0.5)
            ? Restore.inOrder(disks, others)
            : Restore.inOrder(List.of(), Stream.concat(others.stream(), disks.stream()).toList());
    SimRegion heir = in.any(in.sites());
    command(
        in,
        heir,
        envoy ->
            choices
                .apply(new Restore(envoy, cluster, sources, heir.name(), Set.of()))
                .ignoringDates()
                .run(this::note));
  }

  private void note(String line) {
    world.trace(() -> "COMMAND " + line);
    if (line.startsWith("Leaving out")) {
      world.count("mixed: an old site was left out");
    } else if (line.endsWith("is run again.")) {
      world.count("mixed: a part was run again");
    }
  }

  /** Its machine's clock is wrong by up to a day. */
  private void command(
      StandbyCluster in, SimRegion beside, Function<RecoveryClient, CompletableFuture<?>> body) {
    StandbyCluster.Command command =
        in.start(
            beside,
            (envoy, process) -> {
              process.stepWallClock(world.random().nextLong(86_400_000));
              return body.apply(envoy).thenApply(_ -> in.topology());
            });
    world.runUntil(command.outcome()::isDone, COMMAND_MS);
    in.finish(command);
  }

  private void destroy(SimRegion site) {
    world.trace(() -> "PHASE " + site.name() + " is destroyed");
    site.destroy();
    world.runForMs(10_000);
  }

  private BackupFolder newFolder() {
    return new BackupFolder(Path.of("backup-" + ++folders), new MemoryBackupFiles());
  }

  private List<SimRegion> machines() {
    return sites.sites().stream().filter(it -> it.machines() == it).toList();
  }

  private List<SimRegion> withoutGuests() {
    return sites.sites().stream().filter(it -> sites.on(it.name()).size() <= 1).toList();
  }
}
