package dev.tern.local;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.raft.placement.DirectoryPlanner;
import dev.tern.store.raft.placement.InitialMembers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** All that is known of a cluster between commands. It is changed only under the folder's lock. */
final class ClusterState {

  /** A node's place in the cluster, and its latest process. */
  static final class Seat {
    final String name;
    final String region;
    final int zone;

    /** Picks its ports. Never used twice, so a new node is never taken for one that has gone. */
    final int ordinal;

    OsProcess process = OsProcess.NONE;
    NodeState intended = NodeState.STOPPED;

    @JsonCreator
    Seat(
        @JsonProperty("name") String name,
        @JsonProperty("region") String region,
        @JsonProperty("zone") int zone,
        @JsonProperty("ordinal") int ordinal) {
      this.name = name;
      this.region = region;
      this.zone = zone;
      this.ordinal = ordinal;
    }

    NodeState state() {
      return intended.holdsProcess() && !process.alive() ? NodeState.CRASHED : intended;
    }
  }

  /**
   * What a region's nodes are told of its beginning, for all its life.
   *
   * @param directory the directory's first members or, if the region joined later, nodes that lead
   *     to it
   */
  record Founding(List<Seat> founders, List<Seat> directory, boolean joined) {}

  /**
   * It shares the process of the seat named {@code machine}, and its ordinal picks its HTTP port.
   */
  record GuestSeat(String region, String machine, int ordinal) {
    String name() {
      return NodeConfig.guestName(region, machine);
    }
  }

  record Severed(Route route, long sinceEpochMs, long flapMs, boolean noDetour) {}

  record Degraded(Route route, Degradation degradation) {}

  ClusterSpec spec;

  /** False from the moment that the cluster is told to stop, so that nothing starts behind it. */
  boolean up;

  OsProcess emulator = OsProcess.NONE;
  List<String> classPath = List.of();

  /** How many of its first entries are apps. The spec may already name those of the next start. */
  int appEntries;

  /** What the apps drop, and no actor was found to hold before they were staged. */
  Set<String> countedDrops = Set.of();

  /** Whether the apps are said to have the source of those that wrote old disks. */
  boolean typesUnchanged;

  int nextOrdinal;
  final List<Seat> seats = new ArrayList<>();
  final Map<String, Founding> foundings = new TreeMap<>();

  /** The regions whose stores are yet to be founded. No other is, whatever its disks hold. */
  final Set<String> unfounded = new TreeSet<>();

  final Set<String> leaving = new TreeSet<>();

  /** The regions that were declared lost, and whose nodes are kept for their disks. */
  final Set<String> lost = new TreeSet<>();

  /** For each promoted region, the region on whose machines it runs. */
  final Map<String, String> sites = new TreeMap<>();

  /** The nodes that promoted regions had before. They are kept for their disks. */
  final List<Seat> retired = new ArrayList<>();

  /** The nodes that regions have, or would have if promoted, on the machines of others. */
  final List<GuestSeat> guests = new ArrayList<>();

  final Set<String> departed = new TreeSet<>();
  final List<Severed> cuts = new ArrayList<>();
  final List<Degraded> degraded = new ArrayList<>();

  @JsonCreator
  ClusterState(@JsonProperty("spec") ClusterSpec spec) {
    this.spec = spec;
  }

  /** The copies of the apps, which a node loads as it does in production. */
  List<String> hostedCode() {
    return classPath.subList(0, appEntries);
  }

  List<String> ternsCode() {
    return classPath.subList(appEntries, classPath.size());
  }

  Ports ports() {
    return new Ports(spec.basePort());
  }

  List<String> regions() {
    return Stream.concat(seats.stream().map(seat -> seat.region), sites.keySet().stream())
        .distinct()
        .toList();
  }

  /** Those that are retired too. */
  Stream<Seat> machines() {
    return Stream.concat(seats.stream(), retired.stream());
  }

  /** The nodes of promoted regions. */
  Stream<GuestSeat> servingGuests() {
    return guests.stream().filter(it -> seat(it.machine()).region.equals(sites.get(it.region())));
  }

  void reserveGuestPort(String region, Seat machine) {
    if (guests.stream()
        .noneMatch(it -> it.region().equals(region) && it.machine().equals(machine.name))) {
      guests.add(new GuestSeat(region, machine.name, nextOrdinal++));
    }
  }

  /** The link that carries a route, since a promoted region is where its site is. */
  Route linkOf(Route route) {
    return new Route(
        sites.getOrDefault(route.from(), route.from()), sites.getOrDefault(route.to(), route.to()));
  }

  void requireOwnMachines(String region) {
    if (sites.get(region) instanceof String site) {
      throw new LocalClusterException(
          "%s runs on the machines of %s, so add or drain nodes there. To give it its own again, have it leave and join anew."
              .formatted(region, site));
    }
  }

  List<Seat> seatsOf(String region) {
    requireRegion(region);
    return seats.stream().filter(seat -> seat.region.equals(region)).toList();
  }

  void requireRegion(String name) {
    if (!regions().contains(name)) {
      throw new LocalClusterException(
          "There is no region '%s'. The regions are: %s."
              .formatted(name, String.join(", ", regions())));
    }
  }

  void requireUp() {
    if (!up) {
      throw new LocalClusterException("The cluster is down. Start it with 'tern up'.");
    }
  }

  /** For the node of a promoted region, it is the one whose process that shares. */
  Seat seat(String name) {
    String machine =
        guests.stream()
            .filter(it -> it.name().equals(name))
            .map(GuestSeat::machine)
            .findAny()
            .orElse(name);
    List<String> names = seats.stream().map(seat -> seat.name).toList();
    return machines()
        .filter(it -> it.name.equals(machine))
        .findFirst()
        .orElseThrow(
            () ->
                new LocalClusterException(
                    "There is no node '%s'. The nodes are: %s."
                        .formatted(name, String.join(", ", names))));
  }

  Founding founding(String region) {
    return requireNonNull(foundings.get(region));
  }

  /** Seats the first regions. The directory is founded with all the members that it is to have. */
  void found() {
    spec.regions().stream().filter(region -> !region.absentAtStart()).forEach(this::addRegion);
    List<Integer> nodes = regions().stream().map(it -> seatsOf(it).size()).toList();
    List<Seat> directory =
        seats.stream()
            .sorted(Comparator.comparingInt(seat -> seatsOf(seat.region).indexOf(seat)))
            .limit(Math.max(InitialMembers.REPLICAS, DirectoryPlanner.sizeFor(nodes)))
            .toList();
    regions()
        .forEach(region -> foundings.put(region, new Founding(seatsOf(region), directory, false)));
  }

  List<Seat> join(RegionSpec region) {
    List<Seat> others = List.copyOf(seats);
    addRegion(region);
    foundings.put(region.name(), new Founding(seatsOf(region.name()), others, true));
    return seatsOf(region.name());
  }

  private void addRegion(RegionSpec region) {
    unfounded.add(region.name());
    for (int number = 1; number <= region.nodes(); number++) {
      add(region.name(), number);
    }
  }

  Seat addNode(String region) {
    int highest =
        Stream.concat(seatsOf(region).stream(), founding(region).founders().stream())
            .mapToInt(seat -> Integer.parseInt(seat.name.substring(region.length() + 1)))
            .max()
            .orElseThrow();
    Seat added = add(region, highest + 1);
    sites.keySet().stream()
        .filter(it -> region.equals(sites.get(it)))
        .forEach(it -> reserveGuestPort(it, added));
    return added;
  }

  private Seat add(String region, int number) {
    var seat = new Seat(region + "-" + number, region, (number - 1) % spec.zones(), nextOrdinal++);
    seats.add(seat);
    return seat;
  }

  List<OsProcess> processes() {
    var all = new ArrayList<>(machines().map(seat -> seat.process).toList());
    all.add(emulator);
    return all;
  }
}
