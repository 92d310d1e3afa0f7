package dev.tern.simulator.store;

import dev.tern.core.Limits;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One seed in which a region of the real store, with a standby, gets into trouble under load and
 * dies just after an answer. Some of its disks are left, and {@link LastCopiesJudge} has them
 * promoted or restored.
 */
public final class LastCopiesSimulation {
  private static final int WATCHED_SHARDS = 3;

  /** What may befall the region in its last seconds. */
  private enum Trouble {
    NONE,
    /** A machine is cut off, and may go on as a deposed leader. */
    ISOLATION,
    /** That machine is surely a leader, and the others have time to go on without it. */
    DEPOSED_LEADER,
    /** A machine comes back empty, and catches up by a snapshot. */
    EMPTY_DISK,
    SLOW_DISK,
    RESTART_OF_ALL,
    ANY_FAULT
  }

  private final StoreCluster cluster;
  private final World world;
  private final StoreEpisodes episodes;
  private final boolean grows;

  private LastCopiesSimulation(StoreCluster cluster, boolean grows) {
    this.cluster = cluster;
    this.grows = grows;
    world = cluster.world;
    episodes = new StoreEpisodes(cluster);
  }

  /**
   * As {@link StoreSimulation#run(long, Consumer)}. One seed in twenty moves shards to a new group.
   */
  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    World world = new World(seed);
    world.traceTo(trace);
    boolean grows = seed % 20 == 0;
    int part = Limits.SHARDS / WATCHED_SHARDS;
    StoreSeedPlan shape =
        new StoreSeedPlan(
            StoreCluster.REPLICAS,
            grows || world.chance(0.5) ? 1 : world.random().nextInt(2, 4),
            true,
            IntStream.range(0, WATCHED_SHARDS)
                .mapToObj(it -> it * part + world.random().nextInt(part))
                .toList(),
            60_000,
            1L << (grows ? 18 : world.random().nextInt(12, 18)),
            ScrubSettings.DEFAULT.intervalMs(),
            FaultRates.NONE);
    return StoreSimulation.run(
        seed, world, shape, cluster -> new LastCopiesSimulation(cluster, grows).play());
  }

  private void play() {
    cluster.followsTopology = true;
    BatchMarks marks = new BatchMarks();
    cluster.marks = marks;
    episodes.begin();
    StoreStandby holders = new StoreStandby(cluster, episodes.operator);
    holders.turnOn();
    cluster.hurried = !grows;
    cluster.runMs(100, 700);
    long settledNanos = world.nanos();
    world.runForMs(1_500);
    if (grows) {
      grow();
    }
    List<SimLinks.Cut> cuts = new ArrayList<>();
    if (world.chance(0.3)) {
      cuts.add(cutOff(holders.standby.region));
      cluster.runMs(500, 2_500);
    }
    if (world.chance(0.8)) {
      cuts.add(cutOff(StoreCluster.REGION));
    }
    List<StoreMachine> troubled = cluster.shuffled();
    for (int left = world.random().nextInt(1, 3); left > 0; left--) {
      cluster.runMs(0, 1_000);
      deal(cluster.any(List.of(Trouble.values())), troubled.getFirst());
    }
    long lastNanos = world.nanos();
    world.runUntil(
        () ->
            cluster.writes.values().stream()
                .anyMatch(it -> it.isConfirmed() && it.confirmedNanos() > lastNanos),
        300);
    boolean powerLost = world.chance(0.3);
    holders.destroyRegion(powerLost);
    episodes.nemesis.calm();
    cuts.forEach(cluster.links::remove);
    cluster.hurried = false;
    // The machine that had the trouble is always among them.
    List<StoreMachine> left = troubled.subList(0, world.random().nextInt(1, troubled.size() + 1));
    try {
      new SeparateSavesJudge(cluster, marks, settledNanos)
          .judge(troubled, holders.standby.machines);
      new LastCopiesJudge(cluster, episodes.operator, holders, powerLost, settledNanos).judge(left);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Until some time in the moves, or after them. */
  private void grow() {
    while (cluster.machines.size() < 2 * StoreCluster.REPLICAS) {
      cluster.addMachine().start();
    }
    episodes.operator.require(
        "the store did not grow",
        () -> {},
        () -> cluster.machines.stream().anyMatch(it -> it.openGroups() == 2));
    world.count("copies: shards were moving");
    cluster.runMs(0, 6_000);
  }

  private SimLinks.Cut cutOff(String region) {
    world.trace(() -> "FAULT " + region + " is cut off");
    SimLinks.Cut cut = (from, to) -> from.region().equals(region) != to.region().equals(region);
    cluster.links.add(cut);
    return cut;
  }

  private static boolean leads(StoreMachine machine) {
    return machine.health().get(GroupView.nameOf(0)) instanceof ReplicaHealth it
        && it.phase() == ReplicaHealth.Phase.LEADING;
  }

  private void deal(Trouble trouble, StoreMachine victim) {
    world.count("copies: " + trouble);
    world.trace(() -> "EPISODE " + trouble + " of " + victim);
    switch (trouble) {
      case NONE -> {}
      case ISOLATION -> episodes.nemesis.isolate(victim);
      case DEPOSED_LEADER -> {
        cluster.machines.stream()
            .filter(LastCopiesSimulation::leads)
            .limit(1)
            .forEach(episodes.nemesis::isolate);
        world.runForMs(3_000);
      }
      case EMPTY_DISK -> {
        victim.halt(false);
        new DiskFaults(cluster).empty(victim);
        victim.start();
      }
      case SLOW_DISK -> victim.diskNanos = world.random().nextInt(20, 300) * World.MS;
      case RESTART_OF_ALL -> cluster.machines.forEach(it -> it.crash(false, 100));
      case ANY_FAULT ->
          episodes.nemesis.deal(cluster.any(List.of(StoreNemesis.Kind.values())), victim);
    }
    cluster.runMs(0, trouble == Trouble.NONE || trouble == Trouble.SLOW_DISK ? 500 : 4_000);
  }
}
