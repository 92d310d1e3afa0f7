package dev.tern.simulator.store;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.store.GroupLayout;
import dev.tern.core.store.LogVector;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimNetwork;
import dev.tern.testkit.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machines of one seed: a region under test, and perhaps two that only share its directory. */
final class StoreCluster {
  static final String REGION = "eu";
  static final String DIRECTORY = "the directory";
  static final int REPLICAS = 3;

  final World world;
  final StoreLog log;
  final StoreSeedPlan shape;
  final SimLinks links;
  final SimNetwork internet;
  final StoreHistory history = new StoreHistory();

  /** The region's machines that are in service. */
  final List<StoreMachine> machines = new ArrayList<>();

  final List<StoreMachine> foreign = new ArrayList<>();

  /** Disks that the operator has taken out, and keeps. */
  final List<SimDisk> shelf = new ArrayList<>();

  /** Counts the times that the region has been founded. */
  int regionLife;

  int directoryLife;

  /** By region, the names that a script has been granted, as its shards would hold them. */
  final Map<String, Map<ActorId, Claim>> granted = new HashMap<>();

  /** By region, the latest topology that it has seen. */
  final Map<String, Topology> topologies = new HashMap<>();

  /** By region, how often it has begun to answer the directory's check. */
  final Map<String, Integer> answersBegun = new HashMap<>();

  /** Whether the clients are holding still. */
  boolean quiet;

  /** The names of the machines whose clients hold still while the others go on. */
  final Set<String> quietMachines = new HashSet<>();

  /** The clients that idle, or did when their process ended, with the timers that wake them. */
  final Map<StoreClient, Loop.Timer> idleOwners = new LinkedHashMap<>();

  /** Whether storms may drop logs, as erasures do. Scripts count on the logs that they make. */
  boolean purgesInStorms;

  /** Whether a new machine is added to the {@code store.seeds} of those that run. */
  boolean tellsSeeds = true;

  /** The nodes of later regions that the {@code store.directory} of a restarted machine names. */
  final List<Address> listedAbroad = new ArrayList<>();

  /** And its {@code store.rejoins}. */
  int rejoins;

  /** Told when a machine appends a list of members, or has just fetched a snapshot. */
  Consumer<StoreMachine> onDelicateStep = _ -> {};

  /** Told when a machine applies a step of a shard's move. */
  BiConsumer<StoreMachine, Integer> onMoveStep = (_, _) -> {};

  /** Whether its nodes are told the topology, and so ship their logs and add groups. */
  boolean followsTopology;

  /** Whether the clients are many times quicker than usual. */
  boolean hurried;

  /** Null unless their batches store marks. */
  @Nullable BatchMarks marks;

  /** Every write that a client has asked for, by its id. */
  final Map<Long, AskedWrite> writes = new LinkedHashMap<>();

  /** All that the clients may have acted on. */
  LogVector seen = LogVector.NONE;

  private final Map<String, Long> confirmedAskedNanos = new HashMap<>();
  private List<StoreSettings.Node> founders = List.of();
  private List<Address> directoryFounders = List.of();
  private int machinesMade;

  StoreCluster(World world, StoreLog log, StoreSeedPlan shape) {
    this.world = world;
    this.log = log;
    this.shape = shape;
    links = new SimLinks(world);
    internet = new SimNetwork(world, links);
    if (shape.otherRegions()) {
      Stream.of("as", "us").forEach(it -> foreign.add(new StoreMachine(this, node(it, 1), 1)));
    }
  }

  static StoreSettings.Node node(String region, int number) {
    String name = region + "-" + number;
    return new StoreSettings.Node(name, "zone-" + number % 3, new Address(region, name, 7000, 0));
  }

  /** Sets up the founders of another life of the region, with empty disks at the old addresses. */
  void configureRegion() {
    machines.clear();
    machinesMade = 0;
    founders =
        Stream.generate(this::addMachine).limit(shape.founders()).map(it -> it.self).toList();
    regionLife++;
    if (foreign.isEmpty()) {
      directoryLife++;
      directoryFounders = founders.stream().map(StoreSettings.Node::address).toList();
    } else {
      Stream<StoreMachine> own = machines.stream().limit(regionLife == 1 ? 1 : 0);
      directoryFounders = Stream.concat(firstAbroad(), own).map(it -> it.self.address()).toList();
    }
  }

  /** The first founder of each other region. */
  Stream<StoreMachine> firstAbroad() {
    return foreign.stream().filter(it -> neighboursOf(it).getFirst() == it);
  }

  StoreMachine addMachine() {
    machines.add(new StoreMachine(this, node(REGION, ++machinesMade), shape.groups()));
    listSeeds();
    return machines.getLast();
  }

  /** Takes a machine out of service, and off the {@code store.seeds} of those that run. */
  void retire(StoreMachine machine) {
    machines.remove(machine);
    listSeeds();
  }

  private void listSeeds() {
    if (tellsSeeds) {
      List<Address> seeds = machines.stream().map(it -> it.self.address()).toList();
      machines.forEach(it -> it.ask(node -> node.identity().nameSeeds(seeds)));
    }
  }

  StoreSettings settingsOf(StoreMachine machine) {
    if (machine.guestOf instanceof SimHolder holder) {
      return holder.settingsOf(machine).withSnapshotLogBytes(shape.snapshotLogBytes());
    }
    boolean own = !foreign.contains(machine);
    List<Address> firstDirectory =
        machine.directorySeeds.isEmpty()
            ? Stream.of("as", "us", REGION).map(region -> node(region, 1).address()).toList()
            : machine.directorySeeds;
    // Founders that are all in service need no seeds. In the only region, others must be listed.
    List<StoreSettings.Node> inService = machines.stream().map(it -> it.self).toList();
    boolean foundersSuffice =
        foreign.isEmpty()
            ? founders.size() >= REPLICAS && inService.equals(founders)
            : founders.size() == REPLICAS && inService.containsAll(founders);
    List<Address> seeds = machines.stream().map(it -> it.self.address()).toList();
    return StoreSettings.defaults(
            machine.self,
            own ? founders : neighboursOf(machine).stream().map(it -> it.self).toList(),
            machine.groups,
            own ? directoryWith(listedAbroad) : firstDirectory,
            1 << 30)
        .withSeeds(own && machine.knowsSeeds && !foundersSuffice ? seeds : machine.oldSeeds)
        .withRejoins(rejoins)
        .withReplaceAfterMs(shape.replaceAfterMs())
        .withSnapshotLogBytes(shape.snapshotLogBytes())
        .withScrub(new ScrubSettings(shape.scrubIntervalMs(), 8 << 20));
  }

  /** The machines of a machine's region, and so that one too. */
  List<StoreMachine> neighboursOf(StoreMachine machine) {
    return everyone().stream().filter(it -> it.region().equals(machine.region())).toList();
  }

  List<Address> directoryWith(List<Address> abroad) {
    return Stream.concat(directoryFounders.stream(), abroad.stream()).toList();
  }

  List<StoreMachine> everyone() {
    return Stream.concat(machines.stream(), foreign.stream()).toList();
  }

  /** The machines that are in service, in a random order. */
  List<StoreMachine> shuffled() {
    List<StoreMachine> order = new ArrayList<>(machines);
    Collections.shuffle(order, world.random());
    return order;
  }

  <T> T any(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  void runMs(int least, int most) {
    world.runForMs(world.random().nextInt(least, most));
  }

  String subject(int shard) {
    return "shard " + shard + " of store " + regionLife;
  }

  void confirmed(String subject, long askedNanos) {
    confirmedAskedNanos.merge(subject, askedNanos, Math::max);
  }

  /**
   * Whether each shard and the directory have confirmed a write since a time, and each group has
   * just as many replicas as it should, all caught up under one leader.
   */
  boolean isWhole(long sinceNanos) {
    return hasConfirmed(sinceNanos)
        && everyone().stream().allMatch(StoreMachine::isReady)
        && IntStream.range(0, groupsWithReplicas())
            .allMatch(group -> isWhole(group, machines, machines.size() < REPLICAS ? 1 : REPLICAS))
        && isWhole(GroupView.DIRECTORY, everyone(), everyone().size() < REPLICAS ? 1 : REPLICAS);
  }

  private int groupsWithReplicas() {
    return IntStream.range(shape.groups(), GroupLayout.MOST_GROUPS)
            .filter(
                group ->
                    machines.stream()
                        .anyMatch(it -> it.health().containsKey(GroupView.nameOf(group))))
            .max()
            .orElse(shape.groups() - 1)
        + 1;
  }

  /** Whether each shard and the directory have confirmed a write since a time. */
  boolean hasConfirmed(long sinceNanos) {
    return Stream.concat(shape.shards().stream().map(this::subject), Stream.of(DIRECTORY))
        .allMatch(subject -> confirmedAskedNanos.getOrDefault(subject, -1L) >= sinceNanos);
  }

  static boolean isWhole(int group, List<StoreMachine> candidates, int members) {
    List<ReplicaHealth> replicas =
        candidates.stream()
            .map(machine -> machine.health().get(GroupView.nameOf(group)))
            .filter(Objects::nonNull)
            .toList();
    long leaders =
        replicas.stream().filter(it -> it.phase() == ReplicaHealth.Phase.LEADING).count();
    return leaders == 1
        && replicas.size() == members
        && replicas.stream().map(ReplicaHealth::term).distinct().count() == 1
        && replicas.stream().allMatch(it -> it.detail().startsWith("led by"));
  }

  /** For each group, the longest or the shortest of its replicas' logs. */
  Map<String, Long> logEnds(BinaryOperator<Long> choice) {
    Map<String, Long> ends = new TreeMap<>();
    for (StoreMachine machine : machines) {
      machine.health().forEach((group, it) -> ends.merge(group, it.lastLogIndex(), choice));
    }
    return ends;
  }

  /** The ids of the writes that are anywhere on a disk, in whatever file. */
  Set<Long> writesOnDisks() {
    Set<Long> found = new HashSet<>();
    for (SimDisk disk :
        Stream.concat(machines.stream().map(it -> it.disk), shelf.stream()).toList()) {
      disk.files().values().forEach(file -> found.addAll(writesIn(file)));
    }

    return found;
  }

  static Set<Long> writesIn(byte[] file) {
    Set<Long> found = new HashSet<>();
    ByteBuffer bytes = ByteBuffer.wrap(file);
    for (int at = 0; at + Long.BYTES <= file.length; at++) {
      if (bytes.getInt(at) == StoreHistory.WRITE_MARK) {
        found.add(bytes.getLong(at));
      }
    }
    return found;
  }

  String status() {
    return everyone().stream().map(it -> "\n    " + it.status()).collect(Collectors.joining());
  }
}
