package dev.tern.simulator.store;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.List;

/** The episodes in which one member restarts while another is away. */
final class AbsenceEpisodes {
  private static final int RESUME_MS = 5_000;

  private final StoreCluster cluster;
  private final World world;
  private final StoreNemesis nemesis;
  private final StoreOperator operator;
  private final DiskFaults disks;

  AbsenceEpisodes(
      StoreCluster cluster, StoreNemesis nemesis, StoreOperator operator, DiskFaults disks) {
    this.operator = operator;
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.disks = disks;
    world = cluster.world;
  }

  /** The others restart in turn, and the group must go on. The last may then have an old disk. */
  void restartWithoutAZone() {
    List<StoreMachine> order = cluster.shuffled();
    takeAway(order.getFirst());
    List<StoreMachine> others = order.subList(1, order.size());
    for (int left = world.random().nextInt(1, 4); left > 0; left--) {
      cluster.runMs(0, 2_000);
      StoreMachine restarting = cluster.any(others);
      stop(restarting);
      cluster.runMs(0, 3_000);
      restarting.start();
      boolean resumed =
          world.runUntil(() -> others.stream().allMatch(AbsenceEpisodes::serves), RESUME_MS);
      // With spare machines, a move may be under way that needs the absent one.
      if (!resumed && order.size() == StoreCluster.REPLICAS) {
        throw new Violation(
            "StoreRecovers", "two of three members run, and have no leader:" + cluster.status());
      }
      long sinceNanos = world.nanos();
      world.runForMs(2_000);
      if (order.size() == StoreCluster.REPLICAS) {
        operator.require(
            "the two confirmed nothing", () -> {}, () -> cluster.hasConfirmed(sinceNanos));
      }
    }
    if (world.chance(0.5)) {
      StoreMachine victim = cluster.any(others);
      stop(victim);
      disks.rollBack(victim);
      victim.start();
      cluster.runMs(1_000, 4_000);
    }
    order.getFirst().start();
  }

  /**
   * A member goes on with one of the others. It then returns on an old disk, and perhaps on a
   * machine that remembers an earlier run, and can reach only the member that has missed all that.
   */
  void meetAStaleWitness() {
    List<StoreMachine> order = cluster.shuffled();
    StoreMachine victim = order.getFirst();
    stop(victim);
    boolean moves = world.chance(0.7);
    StoreMachine.Pages firstMachine = victim.memory;
    if (moves) {
      victim.memory = new StoreMachine.Pages();
    }
    victim.start();
    world.runForMs(world.chance(0.5) ? 0 : 2_000);
    // From any earlier, the witness would know it for old by what it had seen it hold.
    SimDisk old = victim.disk.copy();
    SimLinks.Cut stale = nemesis.isolate(order.get(1));
    cluster.runMs(2_000, 4_000);
    victim.halt(world.chance(0.3));
    victim.disk = old;
    if (moves) {
      victim.memory = firstMachine;
    }
    takeAway(order.get(2));
    cluster.links.remove(stale);
    victim.start();
    cluster.runMs(2_000, 5_000);
    order.get(2).start();
  }

  /** A replica that has restarted serves only once a leader has committed with it. */
  private static boolean serves(StoreMachine machine) {
    return machine.isReady() && machine.health().values().stream().allMatch(ReplicaHealth::serves);
  }

  private void takeAway(StoreMachine machine) {
    if (world.chance(0.5)) {
      machine.halt(world.chance(0.5));
    } else {
      nemesis.isolate(machine);
    }
  }

  private void stop(StoreMachine machine) {
    if (world.chance(0.5)) {
      machine.halt(false);
    } else {
      machine.shutDown(world.chance(0.3));
    }
  }
}
