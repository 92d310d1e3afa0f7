package dev.tern.simulator.store;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.GroupLayout;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed in which the replicated store adds groups, with faults aimed at the steps of its shards'
 * moves. Backups, an erasure, a standby and its promotion meet those steps too.
 */
public final class GrowthSimulation {
  private static final int WATCHED_SHARDS = 3;
  private static final int AIMED_FAULTS = 5;

  private final StoreCluster cluster;
  private final World world;
  private final StoreEpisodes episodes;
  private final StoreOperator operator;
  private final DiskFaults disks;
  private final int secretShard;
  private @Nullable StoreStandby standby;
  private @Nullable StoreErasure erasure;
  private @Nullable StoreMachine stepping;
  private boolean spoiled;

  private GrowthSimulation(StoreCluster cluster, int secretShard) {
    this.cluster = cluster;
    this.secretShard = secretShard;
    world = cluster.world;
    episodes = new StoreEpisodes(cluster);
    operator = episodes.operator;
    disks = new DiskFaults(cluster);
  }

  /** As {@link StoreSimulation#run(long, Consumer)}. */
  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    World world = new World(seed);
    world.traceTo(trace);
    StoreSeedPlan drawn = StoreSeedPlan.draw(world.random());
    List<Integer> shards =
        world
            .random()
            .ints(Limits.SHARDS / 2, Limits.SHARDS)
            .distinct()
            .limit(WATCHED_SHARDS + 1)
            .boxed()
            .toList();
    StoreSeedPlan shape =
        new StoreSeedPlan(
            StoreCluster.REPLICAS,
            1,
            world.chance(0.6),
            shards.subList(0, WATCHED_SHARDS),
            12_000,
            16 * drawn.snapshotLogBytes(),
            ScrubSettings.DEFAULT.intervalMs(),
            drawn.mishaps());
    return StoreSimulation.run(
        seed, world, shape, cluster -> new GrowthSimulation(cluster, shards.getLast()).play());
  }

  private void play() {
    cluster.followsTopology = true;
    episodes.begin();
    disks.forgetCopies();
    erasure = world.chance(0.3) ? new StoreErasure(cluster, operator, secretShard) : null;
    boolean holders = !cluster.foreign.isEmpty();
    if (holders && world.chance(0.75)) {
      turnStandbyOn();
    }
    cluster.onMoveStep = this::noteStep;
    int groups = world.chance(0.15) ? 4 : 2;
    if (!grow(groups == 4 && world.chance(0.5) ? 2 : groups) || (groups == 4 && !grow(groups))) {
      return;
    }
    if (holders && standby == null) {
      turnStandbyOn();
    }
    if (erasure != null) {
      erasure.erase(standby);
    }
    awaitMoves(groups);
    for (StoreMachine machine : cluster.machines) {
      if (machine.wentBack() instanceof String seen) {
        throw new Violation("one bad disk stops no region", machine + " says that " + seen);
      }
    }
    if (standby != null && world.chance(0.5)) {
      promote(standby);
      return;
    }
    if (world.chance(0.25)) {
      shrink();
    }
    DisksLeft.requireWritesBy(cluster, world.nanos());
  }

  private void turnStandbyOn() {
    standby = new StoreStandby(cluster, operator);
    standby.turnOn();
  }

  private void noteStep(StoreMachine machine, int shard) {
    boolean watched = shard == secretShard || cluster.shape.shards().contains(shard);
    if (machine.guestOf == null && watched && world.chance(0.25)) {
      stepping = machine;
    }
  }

  /** Returns false if the seed has ended. */
  private boolean grow(int groups) {
    while (cluster.machines.size() < StoreCluster.REPLICAS * groups) {
      cluster.addMachine().start();
      cluster.runMs(0, 300);
    }
    operator.heal();
    disks.copyAll();
    spoiled = false;
    if (world.chance(0.4)) {
      // From about when the groups are founded.
      cluster.runMs(3_000, 7_000);
      episodes.nemesis.rage();
      cluster.runMs(1_000, 6_000);
      if (standby != null && world.chance(0.15)) {
        promote(standby);
        return false;
      }
      spoilADisk(cluster.any(cluster.machines));
      operator.heal();
    }
    operator.require(
        "the store did not come to " + groups + " groups",
        () -> {},
        () -> cluster.machines.stream().anyMatch(it -> it.openGroups() >= groups));
    cluster.hurried = true;
    world.after(4_000 * World.MS, () -> cluster.hurried = false);
    if (!disturbMoves()) {
      return false;
    }
    operator.heal();
    return true;
  }

  private boolean disturbMoves() {
    for (int faults = 0; faults < AIMED_FAULTS; faults++) {
      if (world.chance(0.4)) {
        cluster
            .any(cluster.machines)
            .askStore((loop, store) -> new StoreBackup(cluster, loop, store));
      }
      stepping = null;
      world.runUntil(() -> stepping != null, 5_000);
      if (!(stepping instanceof StoreMachine machine)) {
        break;
      }
      world.runForMs(world.random().nextInt(6));
      StoreMachine victim = world.chance(0.6) ? machine : cluster.any(cluster.machines);
      if (world.chance(0.03)) {
        world.count("growth: the disks were backed up in mid-move");
        DisksLeft.requireWritesBy(cluster, world.nanos());
        return false;
      } else if (standby != null && world.chance(0.15)) {
        world.count("growth: the region was destroyed in mid-move");
        cluster.runMs(0, 300);
        promote(standby);
        return false;
      } else if (erasure != null && world.chance(0.3)) {
        world.count("growth: an erasure began in mid-move");
        erasure.erase(standby);
        erasure = null;
      } else if (world.chance(0.15)) {
        cluster
            .any(cluster.machines)
            .askStore((loop, store) -> new StoreBackup(cluster, loop, store));
      } else if (standby != null && world.chance(0.15)) {
        cluster.any(standby.machines()).crash(world.chance(0.5), world.random().nextInt(3_000));
      } else if (!spoilADisk(victim)) {
        episodes.nemesis.deal(cluster.any(List.of(StoreNemesis.Kind.values())), victim);
      }
    }
    return true;
  }

  /** Only one, until the store is whole again. */
  private boolean spoilADisk(StoreMachine victim) {
    if (spoiled || !world.chance(0.25)) {
      return false;
    }
    world.count("growth: a disk went bad");
    spoiled = true;
    victim.halt(world.chance(0.5));
    cluster.any(List.<Consumer<StoreMachine>>of(disks::rollBack, disks::empty)).accept(victim);
    victim.start();
    return true;
  }

  private void promote(StoreStandby holders) {
    episodes.nemesis.calm();
    holders.promote();
    long sinceNanos = world.nanos();
    operator.require(
        "the promoted store confirmed nothing", () -> {}, () -> cluster.hasConfirmed(sinceNanos));
    awaitMoves(cluster.machines.stream().mapToInt(StoreMachine::openGroups).max().orElseThrow());
    DisksLeft.requireWritesBy(cluster, world.nanos());
  }

  /** Until each of the clients' shards is served by the group in which it belongs. */
  private void awaitMoves(int groups) {
    GroupLayout layout = new GroupLayout(cluster.shape.groups(), groups);
    Set<Integer> left = new TreeSet<>(cluster.shape.shards());
    operator.require(
        "the shards did not move",
        () ->
            cluster
                .any(cluster.machines)
                .askStore(
                    (_, store) ->
                        left.forEach(
                            shard ->
                                store.check(
                                    store.groupOf(shard),
                                    probe(shard),
                                    result -> {
                                      if (result instanceof Result.Ok
                                          && store.groupOf(shard) >= layout.groupOf(shard)) {
                                        left.remove(shard);
                                      }
                                    }))),
        left::isEmpty);
    world.count("growth: the store came to " + groups + " groups");
  }

  private static Commit probe(int shard) {
    Output commit = new Output();
    Commit.addBatch(commit, shard, 1, 0, new Output(0));
    return new Commit(commit.toBytes());
  }

  /** The groups stay, and gather on the nodes that are left. */
  private void shrink() {
    world.count("growth: the region shrank");
    List<StoreMachine> leaving = cluster.shuffled().stream().skip(StoreCluster.REPLICAS).toList();
    Set<StoreMachine> drained = new HashSet<>();
    operator.require(
        "the nodes were not drained",
        () -> leaving.forEach(it -> it.ask(node -> node.drain().thenRun(() -> drained.add(it)))),
        () -> drained.size() == leaving.size());
    for (StoreMachine machine : leaving) {
      machine.halt(false);
      cluster.retire(machine);
    }
    operator.heal();
  }
}
