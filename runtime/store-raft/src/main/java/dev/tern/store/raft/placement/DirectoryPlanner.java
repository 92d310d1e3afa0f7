package dev.tern.store.raft.placement;

import dev.tern.core.Check;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Address;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.PlacementPlan;
import dev.tern.store.raft.wire.StoreMessage.Offer;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the directory's members, on its leader. They are spread evenly over the active regions, and
 * are enough to bear any two machines if there are nodes for that. A silent region keeps its
 * members, since it may only be cut off. journal/directory-members.md has the options.
 */
public final class DirectoryPlanner {
  private record Heard(Offer offer, long atMs) {}

  private static final long FRESH_MS = 5000;

  /** The fewest of which a majority outlives any two. */
  private static final int BEARS_TWO = 5;

  /** Without a region's two and one that has restarted, the rest still meet every majority. */
  private static final int BEARS_A_REGION_AND_A_RESTART = 6;

  private final Map<String, Heard> offers = new HashMap<>();

  /** By name, in the order in which the regions joined. */
  private final Map<String, Standing> standings = new LinkedHashMap<>();

  private final long startedAtMs;
  private List<Address> plannedFrom = List.of();
  private List<Address> wanted = List.of();

  public DirectoryPlanner(long nowMs) {
    startedAtMs = nowMs;
  }

  public void heard(Offer offer, long nowMs) {
    offers.put(offer.region(), new Heard(offer, nowMs));
  }

  /**
   * Whether a region may be told the plan. One that the topology lacks needs none yet, unless this
   * directory runs on old disks. Its plan would then retire that region's replica of the true one.
   */
  public boolean plansFor(String region) {
    return standings.containsKey(region) || standings.isEmpty();
  }

  /** The members that the directory should have next. */
  public List<Address> plan(List<Address> members, Topology topology, long nowMs) {
    Check.that(!members.isEmpty(), "a plan is made for a directory with no members");
    offers.values().removeIf(heard -> nowMs - heard.atMs() > FRESH_MS);
    // A name's last incarnation is the one that counts.
    topology
        .withWaitingJoined()
        .regions()
        .forEach(region -> standings.put(region.name(), standingOf(region)));
    boolean underWay =
        Set.copyOf(members).equals(Set.copyOf(plannedFrom))
            && wanted.stream().anyMatch(node -> !members.contains(node) && isUsable(node));
    if (!underWay) {
      plannedFrom = members;
      boolean settled = nowMs - startedAtMs >= StoreNodes.FRESH_MS;
      wanted = settled ? nextStep(members, topology) : members;
      Check.that(
          wanted.equals(members) || PlacementPlan.isOneStep(members, wanted),
          "a plan moves several members");
    }
    return wanted;
  }

  /** The member that should take over from a slow leader, in its own region if there is one. */
  public @Nullable Address successor(GroupView view) {
    if (!(view.leader() instanceof Address leader) || !isSlow(leader)) {
      return null;
    }
    return view.members().stream()
        .filter(it -> isUsable(it) && !isSlow(it))
        .min(Comparator.comparing(it -> !it.region().equals(leader.region())))
        .orElse(null);
  }

  private boolean isSlow(Address member) {
    return offers.get(member.region()) instanceof Heard it && it.offer().slow().contains(member);
  }

  /** How many members the directory should have, in regions that have so many nodes each. */
  public static int sizeFor(Collection<Integer> nodes) {
    int regions = nodes.size();
    int inPairs = nodes.stream().mapToInt(it -> Math.min(it, 2)).sum();
    int all = nodes.stream().mapToInt(it -> it).sum();
    if (regions >= BEARS_TWO) {
      return regions;
    }
    if (inPairs >= BEARS_TWO) {
      return Math.min(inPairs, BEARS_A_REGION_AND_A_RESTART);
    }
    if (regions == 2 && inPairs == 2 * regions && all >= BEARS_TWO) {
      return BEARS_TWO;
    }
    return Math.max(regions, all >= InitialMembers.REPLICAS ? InitialMembers.REPLICAS : 1);
  }

  /** A promoted region's old site is gone, and its new one would fail together with another. */
  private static Standing standingOf(Topology.Region region) {
    return region.standby().siteTerm() > 0 ? Standing.LOST : region.standing();
  }

  private Standing standingOf(Address member) {
    return standings.getOrDefault(member.region(), Standing.ACTIVE);
  }

  /** Of three regions, a leaver votes until it has left, or neither other could be promoted. */
  private static boolean needsLeaver(Topology topology) {
    List<Topology.Region> staying =
        topology.regions().stream().filter(it -> standingOf(it) == Standing.ACTIVE).toList();
    return staying.size() == InitialMembers.REPLICAS - 1
        && staying.stream().anyMatch(it -> it.standby().phase() != Standby.Phase.OFF);
  }

  private List<Address> nextStep(List<Address> members, Topology topology) {
    // A lost member goes first, since those that run may be needed to outvote it.
    List<Address> going =
        members.stream()
            .filter(it -> departs(it, topology) || isUnwanted(it))
            .sorted(
                Comparator.comparing((Address it) -> !standingOf(it).lost())
                    .thenComparing(this::isUsable))
            .toList();
    int size =
        sizeFor(
            Stream.concat(members.stream().filter(it -> !going.contains(it)), usable())
                .distinct()
                .collect(Collectors.groupingBy(Address::region, Collectors.summingInt(_ -> 1)))
                .values());
    for (Address member : going) {
      List<Address> rest = RegionPlanner.without(members, member);
      Optional<Address> newcomer = best(rest);
      if (newcomer.isPresent() && rest.size() < Math.max(size, InitialMembers.REPLICAS)) {
        return with(rest, newcomer.get());
      }
      if (rest.size() >= (departs(member, topology) ? 1 : InitialMembers.REPLICAS)
          && canSpare(member, rest)) {
        return rest;
      }
    }
    return resize(members, size);
  }

  private boolean departs(Address member, Topology topology) {
    Standing standing = standingOf(member);
    return standing.gone() || (standing == Standing.LEAVING && !needsLeaver(topology));
  }

  private boolean isUnwanted(Address member) {
    return offers.values().stream().anyMatch(heard -> heard.offer().unwanted().contains(member));
  }

  private List<Address> resize(List<Address> members, int size) {
    Optional<Address> newcomer = best(members);
    if (newcomer.isPresent() && members.size() < size) {
      return with(members, newcomer.get());
    }
    // One that runs sees its removal, and need not keep its replica for an operator.
    Address spare =
        members.stream()
            .max(byCrowding(members).thenComparing(this::isUsable).thenComparing(Address::toString))
            .orElseThrow();
    List<Address> rest = RegionPlanner.without(members, spare);
    if (newcomer.isPresent() && inRegion(newcomer.get(), members) < inRegion(spare, rest)) {
      return with(rest, newcomer.get());
    }
    return rest.size() >= Math.max(size, InitialMembers.REPLICAS) && keepMajority(rest)
        ? rest
        : members;
  }

  private boolean canSpare(Address member, List<Address> rest) {
    return !runs(member) || keepMajority(rest);
  }

  /**
   * A change takes effect as it begins, so one that leaves no live majority stops the directory.
   */
  private boolean keepMajority(List<Address> members) {
    return 2 * members.stream().filter(this::runs).count() > members.size();
  }

  private boolean runs(Address member) {
    return offers.get(member.region()) instanceof Heard(Offer offer, _)
        && (offer.usable().contains(member) || offer.draining().contains(member));
  }

  /** A usable node that is no member, from the region with the fewest. */
  private Optional<Address> best(List<Address> members) {
    return usable().filter(node -> !members.contains(node)).min(byCrowding(members));
  }

  /** Of two regions, the older thus has the majority. */
  private Comparator<Address> byCrowding(List<Address> members) {
    List<String> regions = List.copyOf(standings.keySet());
    return Comparator.<Address>comparingLong(it -> inRegion(it, members))
        .thenComparingInt(it -> regions.indexOf(it.region()));
  }

  private boolean isUsable(Address node) {
    return usable().anyMatch(node::equals);
  }

  private Stream<Address> usable() {
    return offers.values().stream()
        .map(Heard::offer)
        .filter(offer -> standings.get(offer.region()) == Standing.ACTIVE)
        .flatMap(offer -> offer.usable().stream());
  }

  private static long inRegion(Address node, List<Address> members) {
    return members.stream().filter(member -> member.region().equals(node.region())).count();
  }

  private static List<Address> with(List<Address> members, Address node) {
    return Stream.concat(members.stream(), Stream.of(node)).toList();
  }
}
