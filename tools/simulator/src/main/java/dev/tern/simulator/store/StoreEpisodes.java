package dev.tern.simulator.store;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What a seed does to a region. Each episode begins with a whole store and must end with one or end
 * the seed, so that it is known how many copies of a write its faults can destroy.
 */
final class StoreEpisodes {
  enum Episode {
    STORM,
    OLD_DISK,
    EMPTY_DISK,
    DAMAGED_DISK,
    DAMAGED_IDENTITY,
    FULL_DISK,
    FAILED_SYNCS_AND_A_POWER_CUT,
    DISK_FAILS_FOR_GOOD,
    ROT_BESIDE_AN_EMPTY_DISK,
    TWO_BAD_DISKS,
    OLD_AND_DAMAGED_DISKS_AND_A_LAGGARD,
    TWO_EMPTY_DISKS_AND_A_LAGGARD,
    EMPTY_DISK_AND_A_MEMBER_GIVEN_UP,
    RESTART_AND_A_MEMBER_GIVEN_UP,
    RESTARTS_WITHOUT_A_ZONE,
    OLD_DISK_AND_A_STALE_WITNESS,
    ADD_NODE,
    DRAIN_NODE,
    LOSE_NODE,
    LEAVE_AND_REJOIN,
    CHANGE_GROUPS
  }

  private static final int MAX_MACHINES = 5;

  /** With no faults, a request has reached the log by this time. */
  private static final int LONGEST_REQUEST_MS = 3_000;

  /** With no faults, a replica has noted on its disk by this time that an entry is committed. */
  private static final int COMMIT_MARK_MS = 2_000;

  private static final int SCRUB_WAIT_MS = 12_000;

  private final StoreCluster cluster;
  private final World world;
  final StoreNemesis nemesis;
  final StoreOperator operator;
  final AbsenceEpisodes absences;
  private final DiskFaults disks;

  StoreEpisodes(StoreCluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    nemesis = new StoreNemesis(cluster);
    operator = new StoreOperator(cluster, nemesis);
    disks = new DiskFaults(cluster);
    absences = new AbsenceEpisodes(cluster, nemesis, operator, disks);
  }

  /** Founds the region, and grows it if one node founded it. */
  void begin() {
    disks.forgetCopies();
    operator.found(this::disturbFounding);
    disks.copyAll();
    if (cluster.machines.size() < StoreCluster.REPLICAS) {
      world.count("store: one founder grew to three");
      maybeRage();
      while (cluster.machines.size() < StoreCluster.REPLICAS) {
        cluster.addMachine().start();
        cluster.runMs(0, 2_000);
      }
      cluster.runMs(0, 4_000);
      operator.heal();
    }
  }

  private void disturbFounding() {
    disks.copyAll();
    if (cluster.machines.size() == StoreCluster.REPLICAS && world.chance(0.3)) {
      world.count("store: a founder lost its disk during the founding");
      StoreMachine victim = cluster.any(cluster.machines);
      victim.halt(false);
      disks.empty(victim);
      victim.start();
    }
  }

  void play(Episode episode) {
    disks.copyAll();
    if (episode == Episode.ROT_BESIDE_AN_EMPTY_DISK
        && cluster.shape.scrubIntervalMs() > SCRUB_WAIT_MS) {
      operator.heal();
      return; // Earlier episodes may have left damage that only a scrub would have mended.
    }
    world.count("store episode: " + episode);
    world.trace(() -> "EPISODE " + episode);
    switch (episode) {
      case STORM -> storm();
      case OLD_DISK -> {
        rollBackOne(disks::rollBack);
        return;
      }
      case EMPTY_DISK -> emptyOne();
      case DAMAGED_DISK -> spoilOne(disks::damage);
      case DAMAGED_IDENTITY -> spoilOne(disks::damageIdentity);
      case FULL_DISK -> refuseWrites();
      case FAILED_SYNCS_AND_A_POWER_CUT -> failSyncs();
      case DISK_FAILS_FOR_GOOD -> failForGood();
      case ROT_BESIDE_AN_EMPTY_DISK -> rotAllButOne();
      case TWO_BAD_DISKS -> spoilTwo();
      case OLD_AND_DAMAGED_DISKS_AND_A_LAGGARD -> hideTheNewestWrites();
      case TWO_EMPTY_DISKS_AND_A_LAGGARD -> loseTheNewestWrites();
      case EMPTY_DISK_AND_A_MEMBER_GIVEN_UP -> giveUpALivingMember();
      case RESTART_AND_A_MEMBER_GIVEN_UP -> restartWithoutALivingMember();
      case RESTARTS_WITHOUT_A_ZONE -> {
        StoreIdentity present = operator.presentStore();
        absences.restartWithoutAZone();
        operator.heal(() -> operator.replaceRefusedDisksOutside(present));
        return;
      }
      case OLD_DISK_AND_A_STALE_WITNESS -> absences.meetAStaleWitness();
      case ADD_NODE -> addNode();
      case DRAIN_NODE -> drainNode();
      case LOSE_NODE -> loseNode();
      case LEAVE_AND_REJOIN -> leaveAndRejoin();
      case CHANGE_GROUPS -> changeGroups();
    }
    if (!operator.gaveUp()) {
      operator.heal();
    }
  }

  private void storm() {
    nemesis.rage();
    cluster.runMs(2_000, 10_000);
  }

  private void maybeRage() {
    if (world.chance(0.6)) {
      nemesis.rage();
    }
  }

  /** One disk goes bad, often while another replica lags and the only good one is away. */
  private void spoilOne(Consumer<StoreMachine> spoil) {
    List<StoreMachine> order = cluster.shuffled();
    if (world.chance(0.3)) {
      Collections.swap(order, 0, order.indexOf(cluster.machines.getFirst()));
    }
    StoreMachine victim = order.getFirst();
    maybeRage();
    cluster.runMs(0, 1_500);
    disks.copyAll();
    SimLinks.Cut lag = world.chance(0.6) ? nemesis.isolate(order.get(1)) : (_, _) -> false;
    cluster.runMs(500, 2_500);
    List<StoreMachine> away =
        order.subList(world.random().nextInt(1, order.size() + 1), order.size());
    away.forEach(machine -> machine.halt(world.chance(0.5)));
    victim.halt(world.chance(0.5));
    spoil.accept(victim);
    cluster.links.remove(lag);
    victim.start();
    cluster.runMs(500, 4_000);
    startInAnyOrder();
  }

  /**
   * An old disk must catch up with no help. But a copy taken during the founding may be of a store
   * that was lost with its founder's disk, and founded again. That copy must be refused.
   */
  void rollBackOne(Consumer<StoreMachine> rollBack) {
    StoreIdentity present = operator.presentStore();
    spoilOne(rollBack);
    operator.heal(() -> operator.replaceRefusedDisksOutside(present));
  }

  /** A node that is set up afresh may have only the configuration that the region began with. */
  private void emptyOne() {
    spoilOne(
        victim -> {
          disks.empty(victim);
          victim.knowsSeeds = world.chance(0.5);
        });
    for (StoreMachine machine : cluster.machines) {
      if (!machine.knowsSeeds) {
        machine.knowsSeeds = true;
        machine.crash(false, 0);
      }
    }
  }

  private void startInAnyOrder() {
    for (StoreMachine machine : cluster.shuffled()) {
      machine.start();
      cluster.runMs(0, 800);
    }
  }

  private void refuseWrites() {
    maybeRage();
    List<StoreMachine> victims = cluster.shuffled().subList(0, world.chance(0.7) ? 1 : 3);
    victims.forEach(disks::refuseWrites);
    cluster.runMs(1_000, 8_000);
    victims.forEach(victim -> victim.disk.setCondition(SimDisk.Condition.SOUND));
  }

  /** A hiccup of storage that all share. No disk is bad, so no operator may be needed. */
  private void failSyncs() {
    cluster.machines.forEach(machine -> machine.disk.failSyncs(true));
    cluster.runMs(100, 3_000);
    cluster.machines.forEach(machine -> machine.disk.failSyncs(false));
    operator.heal();
    cluster.machines.forEach(machine -> machine.halt(true));
    startInAnyOrder();
  }

  /** The node lives on. Another restarts meanwhile, and a spare comes only after that. */
  private void failForGood() {
    List<StoreMachine> order = cluster.shuffled();
    StoreMachine failing = order.getFirst();
    disks.refuseWrites(failing);
    world.runForMs(5_000);
    // A full disk takes some writes, and the group rightly waits if it then has the best log.
    if (failing.disk.condition() != SimDisk.Condition.FULL) {
      order.get(1).crash(false, 0);
      world.runForMs(100);
      long sinceNanos = world.nanos();
      operator.require(
          "a failing disk kept a group waiting", () -> {}, () -> cluster.hasConfirmed(sinceNanos));
    }
    if (cluster.machines.size() == StoreCluster.REPLICAS) {
      cluster.addMachine().start();
    }
    operator.require(failing + " kept its replicas", () -> {}, () -> failing.health().isEmpty());
    world.count("store: a failing node was relieved of its replicas");
    failing.halt(false);
    cluster.retire(failing);
  }

  /** A log rots under a running node. Later no snapshot is whole, and no operator may be needed. */
  private void rotAllButOne() {
    disks.rot(cluster.any(cluster.machines), ".log");
    world.runForMs(SCRUB_WAIT_MS);
    operator.heal();
    cluster.quiet = true;
    world.runForMs(SCRUB_WAIT_MS);
    List<StoreMachine> order = cluster.shuffled();
    order.forEach(machine -> machine.halt(false));
    order.subList(1, order.size()).forEach(machine -> disks.rot(machine, "/snapshots/snapshot_"));
    disks.empty(order.getFirst());
    cluster.quiet = false;
    startInAnyOrder();
  }

  /** Two disks go bad while the others have every write, so a backup of them loses nothing. */
  private void spoilTwo() {
    holdStill();
    List<StoreMachine> victims = cluster.shuffled().subList(0, 2);
    victims.forEach(victim -> victim.halt(world.chance(0.5)));
    for (StoreMachine victim : victims) {
      cluster
          .any(
              List.<Consumer<StoreMachine>>of(
                  disks::rollBack, disks::empty, disks::damage, disks::damageIdentity))
          .accept(victim);
    }
    cluster.quiet = false;
    maybeRage();
    startInAnyOrder();
    if (!operator.heals(8_000, operator::replaceRefusedDisks)) {
      world.count("store: waited for an operator, though nothing was lost");
      operator.backUpStopped(world.nanos());
    }
  }

  /** Only the damaged disk can tell that writes are missing. The newer disk is then put back. */
  private void hideTheNewestWrites() {
    List<StoreMachine> order = cluster.shuffled();
    StoreMachine old = order.getFirst();
    SimDisk copy = old.disk.copy();
    nemesis.isolate(order.get(2));
    cluster.runMs(1_000, 3_000);
    cluster.quiet = true;
    world.runForMs(LONGEST_REQUEST_MS + COMMIT_MARK_MS);
    order.forEach(machine -> machine.halt(world.chance(0.5)));
    SimDisk newer = old.disk;
    old.disk = copy;
    disks.destroyLogs(order.get(1));
    cluster.quiet = false;
    nemesis.calm();
    startInAnyOrder();
    if (!operator.heals(8_000, () -> {})) {
      world.count("store: waited for a newer disk, on a damaged one's word");
      old.halt(false);
      old.disk = newer;
      old.start();
    }
  }

  private void holdStill() {
    cluster.quiet = true;
    world.runForMs(LONGEST_REQUEST_MS);
    operator.awaitReplication();
  }

  private void loseTheNewestWrites() {
    List<StoreMachine> order = cluster.shuffled();
    long sinceNanos = world.nanos();
    operator.awaitReplication();
    nemesis.isolate(order.get(2));
    cluster.runMs(1_000, 3_000);
    List<StoreMachine> victims = order.subList(0, 2);
    victims.forEach(victim -> victim.halt(false));
    victims.forEach(disks::empty);
    if (world.chance(0.5)) {
      order.get(2).halt(false);
    }
    nemesis.calm();
    startInAnyOrder();
    if (!operator.heals(8_000, () -> {})) {
      operator.backUpStopped(sinceNanos);
    }
  }

  /**
   * The operator takes a node that is only cut off for dead. The other two must not go on without
   * the writes that only it has.
   */
  private void giveUpALivingMember() {
    List<StoreMachine> order = cluster.shuffled();
    StoreMachine emptied = order.getFirst();
    StoreMachine living = order.get(1);
    operator.awaitReplication();
    SimLinks.Cut lag = nemesis.isolate(order.get(2));
    cluster.runMs(1_000, 3_000);
    emptied.halt(false);
    disks.empty(emptied);
    nemesis.isolate(living);
    cluster.links.remove(lag);
    emptied.start();
    giveUp(living, order);
  }

  /** The other disks are sound, so the group goes on without it, and nothing may be lost. */
  private void restartWithoutALivingMember() {
    List<StoreMachine> order = cluster.shuffled();
    StoreMachine living = order.getFirst();
    nemesis.isolate(living);
    order.subList(1, order.size()).forEach(it -> it.crash(world.chance(0.5), 100));
    giveUp(living, order);
  }

  private void giveUp(StoreMachine living, List<StoreMachine> order) {
    cluster.runMs(2_000, 4_000);
    for (int times = 0; times < 4; times++) {
      for (StoreMachine machine : cluster.everyone()) {
        if (machine != living) {
          machine.ask(node -> node.declareGone(living.self.address()));
        }
      }
      cluster.runMs(500, 1_500);
    }
    operator.heal();
    for (StoreMachine other : order) {
      // So that the one who was given up may come to lead.
      SimLinks.Cut cut = other == living ? (_, _) -> false : nemesis.isolate(other);
      cluster.runMs(1_000, 2_000);
      cluster.links.remove(cut);
    }
    // The word that a node is gone holds for a minute, and would weaken the guard in what follows.
    cluster.everyone().forEach(machine -> machine.crash(false, 0));
  }

  private void addNode() {
    maybeRage();
    if (cluster.machines.size() < MAX_MACHINES) {
      cluster.addMachine().start();
    }
    cluster.runMs(1_000, 6_000);
  }

  private void drainNode() {
    StoreMachine leaving = cluster.any(cluster.machines);
    boolean[] drained = {false};
    Runnable drain = () -> leaving.ask(node -> node.drain().thenRun(() -> drained[0] = true));
    drain.run();
    addNode();
    nemesis.calm();
    drained[0] = false; // A restart since then has ended the draining.
    operator.require(leaving + " was not drained", drain, () -> drained[0]);
    leaving.halt(false);
    cluster.retire(leaving);
  }

  /** A group that has restarted since waits for the lost node, until it is declared gone. */
  private void loseNode() {
    StoreMachine lost = cluster.any(cluster.machines);
    lost.halt(world.chance(0.5));
    cluster.retire(lost);
    addNode();
    if (!operator.heals((int) cluster.shape.replaceAfterMs() + 8_000, () -> {})) {
      operator.heal(() -> operator.declareGone(lost));
    }
  }

  /** The region is founded again at the same addresses, and then one disk from before returns. */
  private void leaveAndRejoin() {
    cluster.runMs(0, 3_000);
    operator.leave();
    Map<String, SimDisk> former = new HashMap<>();
    cluster.machines.forEach(machine -> former.put(machine.self.name(), machine.disk));
    begin();
    List<StoreMachine> known =
        cluster.machines.stream().filter(it -> former.containsKey(it.self.name())).toList();
    if (known.isEmpty()) {
      return;
    }
    StoreMachine victim = cluster.any(known);
    world.count("disk: came back from an earlier life of the region");
    victim.halt(false);
    victim.disk = former.get(victim.self.name());
    maybeRage();
    victim.start();
    cluster.runMs(2_000, 6_000);
    operator.heal(operator::replaceRefusedDisks);
  }

  /**
   * A seed's last episode: one disk is emptied and all the others are damaged. The store may be
   * past saving, but whatever the operator then does, no write that is still on a disk may be
   * deleted.
   */
  void spoilAll() {
    world.count("store episode: ALL_DISKS_BAD");
    world.trace(() -> "EPISODE ALL_DISKS_BAD");
    holdStill();
    List<StoreMachine> order = cluster.shuffled();
    order.forEach(machine -> machine.halt(false));
    disks.empty(order.getFirst());
    order
        .subList(1, order.size())
        .forEach(world.chance(0.8) ? disks::damage : disks::damageIdentity);
    long destroyedNanos = world.nanos();
    Set<Long> left = cluster.writesOnDisks();
    cluster.quiet = false;
    startInAnyOrder();
    if (operator.heals(15_000, () -> {})) {
      world.count("store: mended itself with every disk bad");
    }
    cluster.runMs(2_000, 6_000);
    left.removeAll(cluster.writesOnDisks());
    for (int shard : cluster.shape.shards()) {
      for (long write : cluster.history.writesBy(cluster.subject(shard), destroyedNanos)) {
        if (left.contains(write)) {
          throw new Violation(
              "LastCopyKept",
              "write %x of %s was confirmed and outlived the damage, and is now on no disk"
                  .formatted(write, cluster.subject(shard)));
        }
      }
    }
    DisksLeft.requireWritesBy(cluster, 0); // It may find little, but must not fail.
  }

  private void changeGroups() {
    List<StoreMachine> changed =
        cluster.shuffled().subList(0, world.chance(0.3) ? 1 : cluster.machines.size());
    int right = cluster.shape.groups();
    for (int groups : List.of(right == 1 || world.chance(0.5) ? 2 * right : 1, right)) {
      for (StoreMachine machine : changed) {
        machine.halt(false);
        machine.groups = groups;
      }
      startInAnyOrder();
      cluster.runMs(2_000, 4_000);
    }
    changed.forEach(StoreMachine::takeRefusal);
  }
}
