package dev.tern.simulator.standby;

import dev.tern.core.directory.Topology;
import dev.tern.core.shard.HostStats;
import dev.tern.recovery.Backup;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.BackupManifest;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.recovery.Restore;
import dev.tern.simulator.recovery.MemoryBackupFiles;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.simulation.PassingFaults;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed: a cluster is backed up under {@link CoinTransfers} and {@link ScoredRounds}, amid
 * faults and perhaps a join, a leave, a promotion or a rival backup. The backup is then restored
 * into a new cluster.
 */
public final class BackupSimulation {
  private static final List<String> NAMES = List.of("virginia", "frankfurt", "tokyo", "sydney");
  private static final String LATECOMER = "saopaulo";
  private static final long COMMAND_MS = 600_000;

  /** A backup may fail while something happens. So many in a row after that is a violation. */
  private static final int MOST_FAILURES_IN_CALM = 2;

  private final World world;
  private final StandbyCluster sites;
  private final CoinTransfers coins;
  private final ScoredRounds rounds;
  private final boolean standbys;
  private final int latePinsMs;
  private long calmAtMs;
  private int folders;

  private BackupSimulation(World world) {
    this.world = world;
    int regions = world.random().nextInt(2, NAMES.size() + 1);
    standbys = regions > 2 && world.chance(0.6);
    latePinsMs = world.chance(0.8) ? 1200 : 1;
    sites = new StandbyCluster(world, standbys);
    NAMES.subList(0, regions).forEach(this::start);
    coins = new CoinTransfers(sites);
    rounds = new ScoredRounds(sites, coins::isRunning);
  }

  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    return MixedSimulation.report(seed, trace, world -> new BackupSimulation(world).play());
  }

  private void start(String name) {
    SimRegion region = sites.cluster.start(shape(name));
    if (!standbys && world.chance(0.25)) {
      region.store().makeDatabase();
    }
    StandbyCluster.clientOf(region);
  }

  private RegionShape shape(String name) {
    return new RegionShape(
        name, world.random().nextInt(1, 4), 1, world.random().nextInt(1, 4), 1 << 20);
  }

  private void play() {
    sites.awaitServing();
    if (standbys) {
      sites.awaitProtected();
    }
    BackupFolder base = world.chance(0.2) ? backUpUntilWhole(null, () -> {}).folder() : null;
    Taken taken = backUpUntilWhole(base, this::disturb);
    world.runForMs(Math.max(0, calmAtMs - world.millis()));
    // A new group passes the last cut too, and keeps that view for one lease.
    world.stopGrowth();
    sites.await(
        () -> sites.sites().stream().allMatch(it -> it.store().pinnedViews() == 0),
        "every view to be given up");
    MixedWorkload.require(
        sites.cluster.count(HostStats.Event.SHARD_CRASHED) == 0, "a shard crashed");
    sites.cluster.regions().forEach(SimRegion::destroy);
    audit(restore(taken), taken.owed());
  }

  /** A whole backup, and the transfers that were confirmed before its command began. */
  private record Taken(BackupFolder folder, Set<Integer> owed) {}

  /**
   * @param event happens around the first try
   */
  private Taken backUpUntilWhole(@Nullable BackupFolder base, Runnable event) {
    coins.run(true);
    world.runForMs(world.random().nextLong(500, 3000));
    event.run();
    for (int failures = 0; ; ) {
      boolean calm = world.millis() > calmAtMs;
      BackupFolder folder = newFolder();
      Set<Integer> owed = coins.confirmed();
      StandbyCluster.Command command =
          backUp(base == null ? folder : folder.since(base), this::note);
      for (long untilMs = world.millis() + COMMAND_MS;
          !command.outcome().isDone() && !isOrphaned(command) && world.millis() < untilMs; ) {
        world.runForMs(100);
      }
      String flaw = flawOf(command, folder);
      if (flaw.isEmpty()) {
        coins.run(false);
        owed.retainAll(coins.confirmed());
        return new Taken(folder, owed);
      }
      world.count("backups: a command gave no whole backup");
      command.process().kill();
      failures += calm ? 1 : 0;
      MixedWorkload.require(
          failures < MOST_FAILURES_IN_CALM, "no whole backup can be had: " + flaw);
      world.runForMs(2000);
    }
  }

  /** Whether the machines that it runs on are gone. */
  private boolean isOrphaned(StandbyCluster.Command command) {
    return sites.on(command.process().region()).isEmpty();
  }

  private static String flawOf(StandbyCluster.Command command, BackupFolder folder) {
    CompletableFuture<Topology> outcome = command.outcome();
    if (!outcome.isDone()) {
      return "the command did not end";
    }
    if (outcome.isCompletedExceptionally() && outcome.exceptionNow() instanceof RecoveryFailed it) {
      return String.valueOf(it.getMessage());
    }
    outcome.join();
    BackupManifest manifest = folder.describe();
    return manifest.omitted().isEmpty() && manifest.perhapsStale().isEmpty()
        ? ""
        : "it lacks " + manifest.omitted() + " and doubts " + manifest.perhapsStale();
  }

  private StandbyCluster.Command backUp(BackupFolder folder, Consumer<String> progress) {
    return sites.start(
        sites.any(sites.sites()),
        (network, loop) -> new LatePins(network, loop, latePinsMs),
        (envoy, _) ->
            Backup.take(envoy, "tern", List.of(), folder, progress)
                .thenApply(BackupManifest::topology));
  }

  /**
   * The load goes on until half of the shards have been read, which saves most of a seed's time.
   */
  private void note(String line) {
    world.trace(() -> "COMMAND " + line);
    if (line.startsWith("Beginning again")) {
      world.count("backups: a command began again");
    }
    coins.run(!line.matches("(5|6|7|8|10)\\d\\d of .*"));
  }

  private void disturb() {
    long soonMs = world.random().nextLong(6000);
    switch (world.random().nextInt(8)) {
      case 0 -> later(soonMs, this::join);
      case 1 -> leave();
      case 2 -> {
        StandbyCluster.Command rival = backUp(newFolder(), _ -> {});
        if (world.chance(0.5)) {
          world.count("backups: a rival command was killed");
          later(soonMs, rival.process()::kill);
        }
      }
      case 3 -> {
        if (standbys) {
          later(soonMs, this::promote);
          return;
        }
      }
      default -> {}
    }
    if (world.chance(0.7)) {
      calmAtMs = Math.max(calmAtMs, world.millis() + PassingFaults.unleash(sites.cluster));
    }
  }

  private void later(long ms, Runnable event) {
    calmAtMs = Math.max(calmAtMs, world.millis() + ms);
    world.after(ms * World.MS, event);
  }

  private void join() {
    world.count("backups: a region joined");
    start(LATECOMER);
  }

  /** The backup begins at any point of the leave. The leaver is never deleted. */
  private void leave() {
    SimRegion leaver = sites.any(sites.sites());
    SimRegion heir = sites.any(sites.sites().stream().filter(it -> it != leaver).toList());
    world.count("backups: a region was asked to leave");
    sites.any(leaver.nodes()).requestLeave(heir.name());
    world.runForMs(world.random().nextLong(3000));
  }

  private void promote() {
    SimRegion victim = sites.any(sites.sites());
    SimRegion beside = sites.any(sites.sites().stream().filter(it -> it != victim).toList());
    world.count("backups: a region was destroyed and promoted");
    victim.destroy();
    calmAtMs = Long.MAX_VALUE;
    world.after(
        10_000 * World.MS,
        () -> {
          coins.forgetConfirmed();
          var _ =
              sites
                  .promote(beside, victim.name(), sites::powerOff)
                  .outcome()
                  .whenComplete((_, _) -> calmAtMs = world.millis());
        });
  }

  private StandbyCluster restore(Taken taken) {
    BackupManifest manifest = taken.folder().describe();
    StandbyCluster next = new StandbyCluster(world, false);
    next.cluster.succeed(manifest.topology().regions().size());
    manifest.regionNames().forEach(name -> next.cluster.start(shape(name)));
    next.awaitServing();
    if (world.chance(0.4)) {
      hinderRestore(next, taken);
    }
    if (next.topology().awaitsBackup()) {
      StandbyCluster.Command command = beginRestore(next, taken);
      world.runUntil(command.outcome()::isDone, COMMAND_MS);
      next.finish(command);
    }
    return next;
  }

  /** Two commands race through faults. Each may fail or be killed, at any step. */
  private void hinderRestore(StandbyCluster next, Taken taken) {
    world.count("backups: a restore was hindered");
    next.cluster.regions().forEach(StandbyCluster::clientOf);
    List<StandbyCluster.Command> commands = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      commands.add(beginRestore(next, taken));
      world.runForMs(world.random().nextLong(5000));
    }
    long calmInMs = PassingFaults.unleash(next.cluster);
    world.runForMs(calmInMs + world.random().nextLong(20_000));
    commands.forEach(it -> it.process().kill());
    world.runForMs(10_000);
    next.awaitServing();
  }

  private StandbyCluster.Command beginRestore(StandbyCluster next, Taken taken) {
    SimRegion heir = next.any(next.cluster.regions());
    List<Restore.Source> sources = List.of(Restore.Source.verified(taken.folder()));
    return next.start(
        heir,
        (envoy, _) ->
            new Restore(envoy, "tern-2", sources, heir.name(), Set.of())
                .run(line -> world.trace(() -> "COMMAND " + line))
                .thenApply(_ -> next.topology()));
  }

  private void audit(StandbyCluster restored, Set<Integer> owed) {
    coins.audit(restored, owed);
    rounds.audit(restored);
    for (SimNode node : restored.cluster.nodes()) {
      MixedWorkload.require(
          !node.stoppedForItsStore(), node.name() + " finds that its store went back");
      MixedWorkload.require(node.stuckTasks().isEmpty(), "stuck: " + node.stuckTasks());
      MixedWorkload.require(node.deadLetters() == 0, "dead letters of " + node.deadLetterSenders());
    }
    MixedWorkload.require(
        restored.cluster.count(HostStats.Event.SHARD_CRASHED) == 0, "a restored shard crashed");
  }

  private BackupFolder newFolder() {
    return new BackupFolder(Path.of("backup-" + ++folders), new MemoryBackupFiles());
  }
}
