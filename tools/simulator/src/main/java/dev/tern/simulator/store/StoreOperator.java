package dev.tern.simulator.store;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.StoreAdapters;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Does what the documents tell an operator to do, and waits for the store to be whole again. */
final class StoreOperator {
  private static final int LOOK_EVERY_MS = 250;

  /** A newcomer looks like a member for a round trip or two before it is one. */
  static final int STEADY_LOOKS = 4;

  /** The guard may wait 15 s for old votes, and a node is replaced after as much as 12 s. */
  private static final int RECOVERY_MS = 90_000;

  private final StoreCluster cluster;
  private final StoreNemesis nemesis;
  private final World world;
  private boolean gaveUp;

  StoreOperator(StoreCluster cluster, StoreNemesis nemesis) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    world = cluster.world;
  }

  /**
   * Founds the region, or founds it again, and has it join the other regions if there are any.
   *
   * @param meanwhile may be run at some point of the founding
   */
  void found(Runnable meanwhile) {
    cluster.configureRegion();
    boolean stormy = world.chance(0.5);
    if (stormy) {
      world.count("store: faults during the founding");
      nemesis.rage();
    }
    for (StoreMachine machine : cluster.everyone()) {
      machine.start();
      cluster.runMs(0, 200);
    }
    if (stormy) {
      succeeds(world.random().nextInt(1_500), this::init, () -> false);
      meanwhile.run();
      succeeds(3_000, this::init, () -> false);
    }
    nemesis.calm();
    require(
        "the region was not founded",
        this::init,
        () -> cluster.everyone().stream().allMatch(StoreMachine::isReady));
    for (StoreMachine machine : cluster.foreign) {
      setStanding(machine.self.address().region(), Topology.Standing.ACTIVE);
    }
    setStanding(StoreCluster.REGION, Topology.Standing.ACTIVE);
    heal();
  }

  void init() {
    Stream.concat(cluster.firstAbroad(), Stream.of(cluster.machines.getFirst()))
        .forEach(first -> first.ask(node -> node.identity().found()));
  }

  /** Takes the region out of the directory, as the end of a leave does, and stops its nodes. */
  void leave() {
    if (!cluster.foreign.isEmpty()) {
      setStanding(StoreCluster.REGION, Topology.Standing.LEAVING);
      boolean[] out = {false};
      Consumer<Result<List<Address>>> look =
          result ->
              out[0] |=
                  result instanceof Result.Ok<List<Address>>(List<Address> members)
                      && members.stream().noneMatch(it -> it.region().equals(StoreCluster.REGION));
      require(
          "the directory did not leave the region",
          () -> cluster.any(cluster.machines).askAdapters(it -> it.directoryMembers(look)),
          () -> out[0]);
      setStanding(StoreCluster.REGION, Topology.Standing.LEFT);
    }
    cluster.machines.forEach(machine -> machine.halt(false));
  }

  void setStanding(String region, Topology.Standing standing) {
    boolean[] set = {false};
    Consumer<StoreAdapters> attempt =
        adapters ->
            adapters
                .directory()
                .topology(
                    result -> {
                      if (!set[0] && result instanceof Result.Ok<Topology>(Topology now)) {
                        Optional<Topology> next = with(now, region, standing);
                        next.ifPresent(it -> adapters.directory().propose(it, _ -> {}));
                        set[0] = next.isEmpty();
                      }
                    });
    require(
        "the directory did not take a topology",
        () -> cluster.any(cluster.everyone()).askAdapters(attempt),
        () -> set[0]);
  }

  private static Optional<Topology> with(Topology now, String name, Topology.Standing standing) {
    Topology.Region last =
        now.regions().reversed().stream()
            .filter(it -> it.name().equals(name))
            .findFirst()
            .orElse(null);
    if (last == null || (last.standing().gone() && standing == Topology.Standing.ACTIVE)) {
      int id = now.regions().size() + 1;
      // With no token, a first region that is lost would pass for one of a former cluster.
      return Optional.of(now.with(new Topology.Region(id, name, standing, 0, List.of(), id)));
    }
    return last.standing().compareTo(standing) >= 0
        ? Optional.empty()
        : Optional.of(now.with(last.with(standing, Topology.FIRST_REGION)));
  }

  void declareGone(StoreMachine dead) {
    cluster.everyone().forEach(it -> it.ask(node -> node.declareGone(dead.self.address())));
  }

  /**
   * Gives up a region that waits for disks which will not come back, and that ends the seed. A
   * backup of what is left must have all that had been confirmed by a time.
   */
  void backUpStopped(long nanos) {
    world.count("store: an operator backed up the disks that were left");
    DisksLeft.requireWritesBy(cluster, nanos);
    gaveUp = true;
  }

  boolean gaveUp() {
    return gaveUp;
  }

  /** Does as a node says that cannot run on its disk: moves the data away, and starts it again. */
  void replaceRefusedDisks() {
    cluster.machines.forEach(this::replaceIfRefused);
  }

  /** The region's store. Ask while it is whole. */
  StoreIdentity presentStore() {
    return Objects.requireNonNull(cluster.machines.getFirst().store());
  }

  /** Compares the ids first, and so gives no help to a node that refuses a disk of this store. */
  void replaceRefusedDisksOutside(StoreIdentity present) {
    for (StoreMachine machine : cluster.machines) {
      if (machine.startedOutside(present)) {
        replaceIfRefused(machine);
      }
    }
  }

  private void replaceIfRefused(StoreMachine machine) {
    if (machine.takeRefusal()) {
      world.count("store: an operator replaced a refused disk");
      machine.halt(false);
      cluster.shelf.add(machine.disk);
      machine.disk = new SimDisk();
      machine.start();
    }
  }

  /** Ends the faults. The store must then become whole with no word from the operator. */
  void heal() {
    heal(() -> {});
  }

  /** Ends the faults. The store must then become whole while the operator repeats an action. */
  void heal(Runnable action) {
    if (!heals(RECOVERY_MS, action)) {
      throw stuck("the store did not become whole");
    }
  }

  boolean heals(int limitMs, Runnable action) {
    nemesis.calm();
    world.trace(() -> "CALM");
    long sinceNanos = world.nanos();
    int[] looks = {0};
    return succeeds(
        limitMs,
        action,
        () -> {
          looks[0] = cluster.isWhole(sinceNanos) ? looks[0] + 1 : 0;
          return looks[0] == STEADY_LOOKS;
        });
  }

  /** Waits until every replica has all that any replica of its group has now. */
  void awaitReplication() {
    Map<String, Long> ends = cluster.logEnds(Math::max);
    for (StoreMachine machine : cluster.machines) {
      ends.replaceAll((group, reported) -> Math.max(reported, machine.logEnd(group)));
    }
    require(
        "a replica did not catch up",
        () -> {},
        () ->
            cluster.logEnds(Math::min).entrySet().stream()
                .allMatch(it -> it.getValue() >= ends.getOrDefault(it.getKey(), 0L)));
  }

  void require(String otherwise, Runnable action, BooleanSupplier goal) {
    if (!succeeds(RECOVERY_MS, action, goal)) {
      throw stuck(otherwise);
    }
  }

  private boolean succeeds(int limitMs, Runnable action, BooleanSupplier goal) {
    for (int waitedMs = 0; waitedMs < limitMs; waitedMs += LOOK_EVERY_MS) {
      action.run();
      world.runForMs(LOOK_EVERY_MS);
      if (goal.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  private Violation stuck(String problem) {
    return new Violation(
        "StoreRecovers",
        "%s in the %d s after the faults ended:%s"
            .formatted(problem, RECOVERY_MS / 1000, cluster.status()));
  }
}
