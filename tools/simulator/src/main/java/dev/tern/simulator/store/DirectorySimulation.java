package dev.tern.simulator.store;

import dev.tern.core.directory.Topology;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.table.AtomicFolders;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One seed of the directory, in three regions of three nodes. It is founded with three members, as
 * in older releases. Each episode begins with six, and names must go on with no operator.
 */
public final class DirectorySimulation {
  enum Episode {
    STORM,
    TWO_MACHINES,
    A_REGION_AND_A_RESTART,
    MOST_REPLICAS_LOST,
    EVERY_REPLICA_LOST
  }

  /** What befalls one machine. It then starts again, unless it is to stay down. */
  enum Fault {
    STAYS_DOWN,
    KILL,
    POWER_CUT,
    OLD_DISK,
    EMPTY_DISK
  }

  private static final List<String> REGIONS = List.of("as", "us", StoreCluster.REGION);
  private static final String GROUP = GroupView.nameOf(GroupView.DIRECTORY);
  private static final int MEMBERS = 6;
  private static final int MAX_EPISODES = 3;

  /** A few elections. */
  private static final int PAUSE_MS = 20_000;

  /** The same, after the 15 s in which a forgotten vote may still count. */
  private static final int PAUSE_AFTER_A_RESTART_MS = 35_000;

  final StoreCluster cluster;
  private final World world;
  private final StoreNemesis nemesis;
  private final StoreOperator operator;
  private final NameClaimer names;

  private final Map<StoreMachine, SimDisk> copies = new HashMap<>();

  /** The regions whose own store has a bad disk, and cannot bear another. */
  private final Set<String> weakened = new HashSet<>();

  private DirectorySimulation(StoreCluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    nemesis = new StoreNemesis(cluster);
    operator = new StoreOperator(cluster, nemesis);
    names = new NameClaimer(cluster);
  }

  /** A trace, if there is one, gets a line for each message, fault, grant and line of the log. */
  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    return run(seed, trace, DirectorySimulation::playSome);
  }

  /** Runs a script in place of the seed's episodes. */
  static SeedReport run(
      long seed, @Nullable Consumer<String> trace, Consumer<DirectorySimulation> script) {
    World world = new World(seed);
    world.traceTo(trace);
    double rate = world.chance(0.5) ? 0 : world.random().nextDouble(0.01);
    StoreSeedPlan shape =
        new StoreSeedPlan(
            StoreCluster.REPLICAS,
            1,
            false,
            List.of(),
            300_000,
            1L << world.random().nextInt(13, 20),
            ScrubSettings.DEFAULT.intervalMs(),
            new FaultRates(rate, rate, rate / 4, rate / 8, 0, 0, 0));
    return StoreSimulation.run(
        seed,
        world,
        shape,
        cluster -> {
          DirectorySimulation simulation = new DirectorySimulation(cluster);
          simulation.found();
          script.accept(simulation);
        });
  }

  private void found() {
    for (String region : REGIONS.subList(0, 2)) {
      IntStream.rangeClosed(1, StoreCluster.REPLICAS)
          .forEach(
              it ->
                  cluster.foreign.add(new StoreMachine(cluster, StoreCluster.node(region, it), 1)));
    }
    cluster.configureRegion();
    cluster.everyone().forEach(StoreMachine::start);
    operator.require(
        "the regions were not founded",
        operator::init,
        () -> cluster.everyone().stream().allMatch(StoreMachine::isReady));
    REGIONS.forEach(it -> operator.setStanding(it, Topology.Standing.ACTIVE));
    names.start();
    if (world.chance(0.3)) {
      nemesis.rage();
      cluster.runMs(2_000, 12_000);
    }
    copyDisks();
    heal();
  }

  private void playSome() {
    for (int left = world.random().nextInt(MAX_EPISODES) + 1; left > 0; left--) {
      play(cluster.any(List.of(Episode.values())));
    }
    if (world.chance(0.3)) {
      replaceARegion();
    }
  }

  void play(Episode episode) {
    world.count("directory episode: " + episode);
    world.trace(() -> "EPISODE " + episode);
    if (world.chance(0.5)) {
      copyDisks();
    }
    switch (episode) {
      case STORM -> storm();
      case TWO_MACHINES -> strikeTwo(cluster.everyone(), anyFault(), anyFault());
      case A_REGION_AND_A_RESTART ->
          restartWithoutARegion(
              cluster.any(List.of(Fault.values()).subList(1, Fault.values().length)));
      case MOST_REPLICAS_LOST -> loseReplicas(world.random().nextInt(MEMBERS / 2, MEMBERS));
      case EVERY_REPLICA_LOST -> loseReplicas(MEMBERS);
    }
    heal();
  }

  private void storm() {
    List<StoreMachine> members = members(); // All may be down later.
    nemesis.rage();
    cluster.runMs(1_000, 5_000);
    if (world.chance(0.5)) {
      strike(cluster.any(members), anyFault());
    }
    cluster.runMs(1_000, 8_000);
  }

  /** The others remember everything, so no region need be asked for its names. */
  void strikeTwo(List<StoreMachine> running, Fault first, Fault second) {
    List<StoreMachine> victims = shuffled(members().stream().filter(running::contains).toList());
    long round = names.round();
    strike(victims.getFirst(), first);
    cluster.runMs(0, world.chance(0.5) ? 1 : 4_000);
    strike(victims.getLast(), second);
    requireNames(running, PAUSE_MS);
    requireNoColdStart(round);
  }

  /** The region may first be cut off with a laggard's share of the log, and may run on so. */
  void restartWithoutARegion(Fault fault) {
    List<StoreMachine> away = cluster.neighboursOf(cluster.any(cluster.everyone()));
    List<StoreMachine> rest = cluster.everyone().stream().filter(it -> !away.contains(it)).toList();
    List<StoreMachine> others = shuffled(members().stream().filter(rest::contains).toList());
    long round = names.round();
    SimLinks.Cut lag = world.chance(0.5) ? nemesis.isolate(others.getLast()) : (_, _) -> false;
    cluster.runMs(0, 2_000);
    String region = away.getFirst().region();
    SimLinks.Cut apart = (from, to) -> from.region().equals(region) != to.region().equals(region);
    cluster.links.add(apart);
    if (world.chance(0.7)) {
      away.forEach(it -> it.halt(true));
    }
    cluster.runMs(0, world.chance(0.5) ? 1 : 6_000);
    strike(others.getFirst(), fault);
    cluster.links.remove(lag);
    requireNames(rest, PAUSE_AFTER_A_RESTART_MS);
    requireNoColdStart(round);
    cluster.links.remove(apart);
  }

  /** Those that are left may lag, and may restart too. */
  void loseReplicas(int count) {
    List<StoreMachine> members = shuffled(members());
    if (world.chance(0.6)) {
      members.subList(count, MEMBERS).forEach(nemesis::isolate);
    }
    cluster.runMs(0, 3_000);
    if (world.chance(0.3)) {
      cluster.everyone().forEach(it -> it.halt(true));
    }
    for (StoreMachine member : members.subList(0, count)) {
      member.halt(world.chance(0.5));
      spoil(member, new SimDisk());
    }
    nemesis.calm();
    if (world.chance(0.4)) {
      nemesis.rage();
    }
    for (StoreMachine machine : shuffled(cluster.everyone())) {
      machine.start();
      cluster.runMs(0, 500);
    }
    cluster.runMs(0, 8_000);
  }

  /** A seed's end. The two regions that are left must come to bear any two machines too. */
  void replaceARegion() {
    world.count("directory episode: A_REGION_REPLACED");
    world.trace(() -> "EPISODE A_REGION_REPLACED");
    List<StoreMachine> old = cluster.neighboursOf(cluster.any(cluster.everyone()));
    List<StoreMachine> rest = cluster.everyone().stream().filter(it -> !old.contains(it)).toList();
    String region = old.getFirst().region();
    if (world.chance(0.5)) {
      operator.setStanding(region, Topology.Standing.LEAVING);
      awaitWhole(cluster.everyone(), MEMBERS - 1);
      old.forEach(it -> it.halt(true));
    } else {
      old.forEach(it -> it.halt(true));
      strike(cluster.any(rest), cluster.any(List.of(Fault.POWER_CUT, Fault.EMPTY_DISK)));
      operator.setStanding(region, Topology.Standing.LOST);
    }
    awaitWhole(rest, MEMBERS - 1);
    weakened.clear();
    copyDisks();
    strikeTwo(rest, anyFault(), anyFault());
  }

  private Fault anyFault() {
    return cluster.any(List.of(Fault.values()));
  }

  private void strike(StoreMachine machine, Fault fault) {
    world.count("directory fault: " + fault);
    world.trace(() -> "FAULT " + fault + " of " + machine);
    machine.halt(fault != Fault.KILL);
    switch (fault) {
      case OLD_DISK -> spoil(machine, copies.getOrDefault(machine, machine.disk).copy());
      case EMPTY_DISK -> spoil(machine, new SimDisk());
      case STAYS_DOWN, KILL, POWER_CUT -> {}
    }
    if (fault != Fault.STAYS_DOWN) {
      machine.start();
    }
  }

  /** A second bad disk would end its region's own store, so that one loses only the directory. */
  private void spoil(StoreMachine machine, SimDisk bad) {
    if (world.chance(0.8) && weakened.add(machine.region())) {
      machine.disk = bad;
      return;
    }
    try {
      AtomicFolders.delete(machine.disk.mount().resolve("store").resolve(GROUP));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    machine.disk.unmount();
  }

  private void copyDisks() {
    cluster.everyone().forEach(it -> copies.put(it, it.disk.copy()));
  }

  private void requireNames(List<StoreMachine> running, int limitMs) {
    long sinceNanos = world.nanos();
    if (!world.runUntil(() -> haveNames(running, sinceNanos), limitMs)) {
      throw new Violation(
          "NamesGoOn", "a region got no name for " + limitMs + " ms:" + cluster.status());
    }
  }

  private boolean haveNames(List<StoreMachine> running, long sinceNanos) {
    return running.stream().allMatch(it -> names.hasAnswered(it.region(), sinceNanos));
  }

  private void requireNoColdStart(long round) {
    if (names.round() != round) {
      throw new Violation("NamesGoOn", "the directory started cold, and so needed every region");
    }
  }

  void heal() {
    nemesis.calm();
    world.trace(() -> "CALM");
    cluster.everyone().forEach(StoreMachine::start);
    awaitWhole(cluster.everyone(), MEMBERS);
    weakened.clear();
  }

  private void awaitWhole(List<StoreMachine> running, int members) {
    long sinceNanos = world.nanos();
    int[] looks = {0};
    operator.require(
        "the directory did not become whole",
        () -> {},
        () -> {
          boolean whole =
              haveNames(running, sinceNanos)
                  && running.stream().allMatch(StoreMachine::isReady)
                  && StoreCluster.isWhole(GroupView.DIRECTORY, running, members)
                  && running.stream()
                      .map(it -> it.health().get(GROUP))
                      .allMatch(it -> it == null || it.members().size() == members);
          looks[0] = whole ? looks[0] + 1 : 0;
          return looks[0] == StoreOperator.STEADY_LOOKS;
        });
  }

  private List<StoreMachine> members() {
    return cluster.everyone().stream().filter(it -> it.health().containsKey(GROUP)).toList();
  }

  private List<StoreMachine> shuffled(List<StoreMachine> machines) {
    List<StoreMachine> order = new ArrayList<>(machines);
    Collections.shuffle(order, world.random());
    return order;
  }
}
