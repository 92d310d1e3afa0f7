package dev.tern.simulator.recovery;

import dev.tern.core.cluster.StoredRegion;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.store.StoppedStore;
import dev.tern.recovery.Backup;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.BackupManifest;
import dev.tern.recovery.LostRegions;
import dev.tern.recovery.RecoveryClient;
import dev.tern.recovery.RegionFence;
import dev.tern.recovery.Restore;
import dev.tern.recovery.StoppedBackup;
import dev.tern.simulator.recovery.TrackedActor.Rollback;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What a seed's operator does, and what befalls the cluster meanwhile. */
final class DisasterScript {
  private static final List<String> NAMES =
      List.of("virginia", "frankfurt", "tokyo", "sydney", "saopaulo", "mumbai", "oregon", "lagos");

  /** A command ends well within this, if only by giving up. */
  private static final long COMMAND_MS = 600_000;

  /** How often in a row a command may fail once nothing is being done to hinder it. */
  private static final int MOST_REPEATS = 3;

  private static final Instant LATER_THAN_ANY_CLOCK = Instant.parse("2100-01-01T00:00:00Z");

  /** What may happen while a restore runs. */
  private enum Interference {
    STORM,
    COMMAND_KILLED,
    RIVAL_RESTORE,
    HEIR_LEAVES,
    OTHER_LEAVES,
    JOIN,
    SECOND_LOSS
  }

  /**
   * A backup that finished.
   *
   * @param holds the actors that it is certain to have
   */
  private record TakenBackup(Restore.Source source, long beganMs, Set<TrackedActor> holds) {
    boolean ofFormerCluster(SimDeployment now) {
      return !source.manifest().cluster().equals(now.name);
    }
  }

  private final World world;
  private final Catalog build;
  private final List<SimDeployment> deployments = new ArrayList<>();
  private final RecoveryWorkload workload;
  private final List<TakenBackup> backups = new ArrayList<>();

  /** The backups that no attempt at a restore has gone without since they were taken. */
  private final List<TakenBackup> alwaysGiven = new ArrayList<>();

  private final List<String> undeclared = new ArrayList<>();
  private final List<SimCommandRun<?>> restores = new ArrayList<>();
  private final Set<String> askedToLeave = new HashSet<>();
  private int commands;
  private int failedFences;
  private int interferencesLeft;
  private boolean heirLeavesEarly;
  private boolean needsSameBackups;

  DisasterScript(World world, Catalog build) {
    this.build = build;
    this.world = world;
    this.workload = new RecoveryWorkload(world, this::current);
  }

  List<SimDeployment> deployments() {
    return deployments;
  }

  SimDeployment current() {
    return deployments.getLast();
  }

  RecoveryWorkload workload() {
    return workload;
  }

  void run() {
    found(0, pick(List.of(1, 2, 3, 3, 4, 4, 4, 5)));
    workload.start();
    linger();
    if (current().survivors().size() == 1) {
      restoreTheOnlyRegionsDisks();
    }
    for (int rounds = world.chance(0.35) ? 2 : 1; rounds > 0; rounds--) {
      int wanted =
          backups.isEmpty() ? pick(List.of(0, 0, 1, 1, 1, 1, 2)) : world.random().nextInt(2);
      for (int i = 0; i < wanted; i++) {
        backUp();
        linger();
      }
      if (!backups.isEmpty() && world.chance(0.3)) {
        replaceCluster();
      } else {
        loseARegion();
      }
      recover();
      current().reconnectCutOff();
      linger();
    }
    workload.stop();
    world.runForMs(current().msUntilCalm());
  }

  private void found(int formerRegions, int regions) {
    deployments.add(
        new SimDeployment(world, build, "cluster-" + deployments.size(), formerRegions));
    int first = world.random().nextInt(2);
    NAMES.subList(first, first + regions).forEach(current()::join);
    if (formerRegions > 0) {
      current().cluster.awaitReady(120_000);
      current().cluster.joinWaitingRegions();
    }
    awaitActive(regions);
  }

  private void linger() {
    if (world.chance(0.2)) {
      current().storm();
    }
    if (world.chance(0.15)) {
      leave(pick(current().survivors()));
    }
    world.runForMs(world.random().nextLong(1000, 6000));
  }

  private void backUp() {
    SimDeployment deployment = current();
    List<SimRegion> read = world.chance(0.4) ? List.of() : List.of(pick(members()));
    List<TrackedActor> actors = List.copyOf(workload.actors());
    List<SimRegion> asked = read.isEmpty() ? members() : read;
    List<Optional<Location>> before = residences(actors, asked);
    long beganMs = world.millis();
    BackupFolder fresh = new BackupFolder(Path.of("backup-" + commands), new MemoryBackupFiles());
    BackupFolder folder =
        backups.isEmpty() ? fresh : fresh.since(backups.getLast().source.folder());
    List<String> names = read.stream().map(SimRegion::name).toList();
    deployment.keepLeavers(true);
    SimCommandRun<BackupManifest> backup =
        command(
            "backup of " + (names.isEmpty() ? "all" : names),
            envoy -> Backup.take(envoy, deployment.name, names, folder, _ -> {}));
    if (world.chance(0.3)) {
      deployment.storm();
    }
    if (world.chance(0.15)) {
      join();
    }
    await(backup);
    deployment.keepLeavers(false);
    if (backup.result().orElse(null) instanceof BackupManifest manifest) {
      world.count("recovery: backup of " + (read.isEmpty() ? "all regions" : "one region"));
      List<Optional<Location>> after = residences(actors, asked);
      Set<TrackedActor> holds = new HashSet<>();
      for (int i = 0; i < actors.size(); i++) {
        boolean stayed = before.get(i).isPresent() && before.get(i).equals(after.get(i));
        boolean ofAll = read.isEmpty() && !manifest.lacksLivingRegion();
        if ((stayed && manifest.regions().contains(before.get(i).orElseThrow().region()))
            || (ofAll && manifest.inTransit() == 0)) {
          holds.add(actors.get(i));
        }
      }
      backups.add(new TakenBackup(Restore.Source.verified(folder), beganMs, holds));
      alwaysGiven.add(backups.getLast());
    }
  }

  private static List<Optional<Location>> residences(
      List<TrackedActor> actors, List<SimRegion> in) {
    return actors.stream().map(it -> SimDeployment.residence(it.id(), in)).toList();
  }

  /** As when two disks of a group are lost. It stops with an update in a journal, if one comes. */
  private void restoreTheOnlyRegionsDisks() {
    SimRegion only = current().survivors().getFirst();
    if (world.chance(0.5)) {
      backUp();
    }
    world.runForMs(current().msUntilCalm());
    world.runUntil(
        () ->
            workload.actors().stream().anyMatch(it -> !KeptReceipts.journalOf(it, only).isEmpty()),
        3000);
    world.runForMs(world.random().nextInt(4));
    if (current().survivors().size() > 1) {
      return;
    }
    KeptReceipts receipts = new KeptReceipts(world, workload, only);
    backUpStopped(only);
    TakenBackup disks = backups.getLast();
    foundSuccessor();
    recover();
    if (alwaysGiven.contains(disks)
        && topology().regions().stream().noneMatch(it -> it.standing().lost() && !it.former())) {
      receipts.check(current());
    }
    current().reconnectCutOff();
    linger();
  }

  /** The region must end in the same instant. One that has yet to save its joining has no actor. */
  private void backUpStopped(SimRegion region) {
    StoppedStore disks = region.store().asStopped();
    if (StoredRegion.of(disks).isEmpty()) {
      return;
    }
    world.count("recovery: backup of a stopped region");
    BackupFolder folder = new BackupFolder(Path.of("disks-" + commands++), new MemoryBackupFiles());
    StoppedBackup.take(
        disks, current().name, LATER_THAN_ANY_CLOCK.plusMillis(world.millis()), folder);
    Set<TrackedActor> holds = new HashSet<>(workload.actors());
    holds.removeIf(it -> SimDeployment.residence(it.id(), List.of(region)).isEmpty());
    // The actors' next lives begin in this millisecond.
    backups.add(new TakenBackup(Restore.Source.verified(folder), world.millis() - 1, holds));
    alwaysGiven.add(backups.getLast());
  }

  private void replaceCluster() {
    world.runForMs(current().msUntilCalm());
    current().survivors().stream().filter(_ -> world.chance(0.3)).forEach(this::backUpStopped);
    foundSuccessor();
  }

  private void foundSuccessor() {
    world.count("recovery: restore into a new cluster");
    world.trace(() -> "FAULT every region is destroyed");
    // The operator knows how many regions there were, even if the last joined after every backup.
    int formerRegions = topology().regions().size() + current().survivors().size();
    current().destroyAll();
    exposeActors();
    found(formerRegions, world.random().nextInt(2, 4));
  }

  private void loseARegion() {
    if (members().size() < 2) {
      join();
      awaitActive(2);
    }
    SimRegion victim = pick(members());
    // A region that dies often loses one link first, which leaves handovers half done.
    String other = pick(members()).name();
    String deaf = world.chance(0.5) ? victim.name() : other;
    String mute = deaf.equals(other) ? victim.name() : other;
    SimLinks.Cut limp =
        (from, to) -> !deaf.equals(mute) && from.region().equals(mute) && to.region().equals(deaf);
    current().cluster.links().add(limp);
    world.runForMs(world.chance(0.5) ? world.random().nextLong(1500) : 0);
    if (members().size() >= 2 && members().contains(victim)) {
      boolean onlyCutOff = world.chance(0.35);
      if (!onlyCutOff && world.chance(0.4)) {
        backUpStopped(victim);
      }
      current().lose(victim, onlyCutOff);
      undeclared.add(victim.name());
      exposeActors();
    }
    current().cluster.links().remove(limp);
  }

  /** Any actor that no survivor has at this instant may go back in time. */
  private void exposeActors() {
    for (TrackedActor actor : workload.actors()) {
      if (SimDeployment.residence(actor.id(), current().survivors()).isEmpty()) {
        actor.rollbacks.add(new Rollback(world.millis()));
      }
    }
  }

  /** Does what the operator's guide says, again and again, until no region awaits its restore. */
  private void recover() {
    heirLeavesEarly = world.chance(0.3);
    interferencesLeft = world.random().nextInt(heirLeavesEarly ? 2 : 4);
    SimCommandRun<?> last = null;
    for (int repeats = 0; !undeclared.isEmpty() || lossIsOpen(); repeats++) {
      if (repeats > MOST_REPEATS) {
        throw new Violation("Progress", "repeating the command did not help: " + last);
      }
      int interferencesBefore = interferencesLeft;
      int failedBefore = failedFences;
      boolean calm = current().msUntilCalm() == 0;
      if (current().survivors(Standing.ACTIVE).isEmpty()) {
        join();
        awaitActive(1);
      }
      last = undeclared.isEmpty() ? restore() : declare();
      if (heirBeganToLeave(last)) {
        world.count("recovery: an heir that has just begun to leave is refused");
        repeats--;
      }
      repeats -= failedFences - failedBefore;
      repeats = calm && interferencesLeft == interferencesBefore ? repeats : -1;
    }
    for (TrackedActor actor : workload.actors()) {
      for (Rollback rollback : actor.rollbacks) {
        if (rollback.restoredMs == Long.MAX_VALUE) {
          rollback.restoredMs = world.millis();
          alwaysGiven.stream()
              .filter(it -> it.holds().contains(actor) && it.beganMs() <= rollback.struckMs)
              .forEach(it -> rollback.savedMs = it.beganMs());
          world.count(
              "recovery: actor went back "
                  + (rollback.savedMs < 0 ? "with no sure backup" : "to a backup"));
        }
      }
    }
  }

  /**
   * Whether a leave that this script asked for took effect between the choice of an heir and the
   * command's first look. Only an active region is chosen, so each leave can do that once.
   */
  private boolean heirBeganToLeave(SimCommandRun<?> command) {
    for (SimRegion region : current().survivors()) {
      if (command.refusedHeir(region.name())) {
        if (!askedToLeave.contains(region.name())) {
          throw new Violation("Progress", "nobody asked the heir to leave: " + command);
        }
        return region.is(Standing.LEAVING) || region.is(Standing.LEFT);
      }
    }
    return false;
  }

  private SimCommandRun<Topology> declare() {
    String name = undeclared.getFirst();
    SimDeployment deployment = current();
    RegionFence fence = region -> deployment.fence(region, fenceFails());
    SimCommandRun<Topology> lose =
        command("lose " + name, envoy -> LostRegions.declare(envoy, name, fence));
    await(lose);
    if (topology().regions().stream()
        .noneMatch(
            it ->
                it.name().equals(name)
                    && (!it.standing().gone() || it.standing() == Standing.FENCING))) {
      undeclared.removeFirst();
      if (current().vacant(name) && world.chance(0.4)) {
        world.count("recovery: a lost region's name joins again");
        current().join(name);
        world.runForMs(world.random().nextLong(4000));
      }
    }
    return lose;
  }

  /** A command that is hindered so may fail without counting as a repeat that did not help. */
  private boolean fenceFails() {
    boolean fails = world.chance(0.1);
    failedFences += fails ? 1 : 0;
    return fails;
  }

  private SimCommandRun<?> restore() {
    SimRegion heir = beginRestore();
    // Only an heir that is asked early has shards that the restore is yet to reach.
    if (heirLeavesEarly) {
      heirLeavesEarly = false;
      world.runForMs(world.random().nextLong(1500));
      interfere(Interference.HEIR_LEAVES, heir);
    }
    while (interferencesLeft > 0 && undeclared.isEmpty()) {
      // Most of a restore is its sweep over the shards, but its first instants count as much.
      long afterMs = (long) Math.pow(10, world.random().nextDouble(2.3, 4.1));
      if (world.runUntil(() -> restores.stream().allMatch(SimCommandRun::over), afterMs)) {
        break;
      }
      interferencesLeft--;
      interfere(pick(List.of(Interference.values())), heir);
    }
    restores.forEach(this::await);
    restores.forEach(SimCommandRun::result);
    SimCommandRun<?> last = restores.getLast();
    if (backups.removeIf(
        it -> last.refused(it.source().folder()) && it.ofFormerCluster(current()))) {
      world.count("recovery: a backup that the new cluster went without is refused");
      alwaysGiven.retainAll(backups);
    }
    needsSameBackups = last.refusedOtherBackups();
    restores.clear();
    return last;
  }

  private SimRegion beginRestore() {
    SimDeployment deployment = current();
    SimRegion heir = pick(deployment.survivors(Standing.ACTIVE));
    List<TakenBackup> given = backups.stream().filter(this::isGiven).toList();
    alwaysGiven.retainAll(given);
    List<Restore.Source> sources =
        Restore.inOrder(List.of(), given.stream().map(TakenBackup::source).toList());
    // This operator goes on with whatever backups there are.
    Set<String> givenUp = new HashSet<>(NAMES);
    topology().regions().forEach(it -> givenUp.add(it.name()));
    List<?> paths = sources.stream().map(it -> it.folder().path()).toList();
    restores.add(
        command(
            "restore into " + heir.name() + " from " + paths,
            envoy ->
                new Restore(envoy, deployment.name, sources, heir.name(), givenUp)
                    .acceptingLoss()
                    .ignoringDates()
                    .run(_ -> {})));
    return heir;
  }

  /** The operator forgets a backup now and then, but does as a refusal says. */
  private boolean isGiven(TakenBackup backup) {
    return needsSameBackups
        ? topology().latestRestore().backups().contains(backup.source().manifest().id())
        : world.chance(0.85);
  }

  private void interfere(Interference what, SimRegion heir) {
    world.count("recovery: during a restore, " + what);
    world.trace(() -> "FAULT during the restore: " + what);
    switch (what) {
      case STORM -> current().storm();
      case COMMAND_KILLED -> restores.forEach(SimCommandRun::kill);
      case RIVAL_RESTORE -> {
        if (!current().survivors(Standing.ACTIVE).isEmpty()) {
          beginRestore();
        }
      }
      case HEIR_LEAVES -> leave(heir);
      case OTHER_LEAVES -> leave(pick(current().survivors()));
      case JOIN -> join();
      case SECOND_LOSS -> {
        loseARegion();
        // The commands would go on trying for a minute. Now and then they are left to.
        if (!undeclared.isEmpty()) {
          declare();
          if (world.chance(0.8)) {
            restores.forEach(SimCommandRun::kill);
          }
        }
      }
    }
  }

  private void leave(SimRegion region) {
    List<SimRegion> heirs =
        current().survivors(Standing.ACTIVE).stream().filter(it -> it != region).toList();
    if (!heirs.isEmpty()) {
      askedToLeave.add(region.name());
      current().leave(region, pick(heirs));
    }
  }

  private void join() {
    NAMES.stream().filter(current()::vacant).findFirst().ifPresent(current()::join);
  }

  private void awaitActive(int regions) {
    if (!world.runUntil(() -> current().survivors(Standing.ACTIVE).size() >= regions, 120_000)) {
      throw new Violation("Progress", "a region did not join " + topology());
    }
  }

  private <T> SimCommandRun<T> command(
      String what, Function<RecoveryClient, CompletableFuture<T>> command) {
    String name = "operator-" + commands++;
    world.trace(() -> "COMMAND " + name + ": " + what);
    return new SimCommandRun<>(current().cluster, pick(members()), name, command);
  }

  private void await(SimCommandRun<?> command) {
    if (!world.runUntil(command::over, COMMAND_MS)) {
      throw new Violation("Progress", "a command never ended: " + command);
    }
    command.kill();
  }

  private boolean lossIsOpen() {
    return topology().losses() > topology().recovered();
  }

  private List<SimRegion> members() {
    return current().survivors(Standing.ACTIVE, Standing.LEAVING);
  }

  private Topology topology() {
    return current().cluster.directory().topology();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }
}
