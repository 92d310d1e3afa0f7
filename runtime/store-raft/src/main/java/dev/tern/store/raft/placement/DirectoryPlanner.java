package dev.tern.store.raft.placement;

import dev.tern.core.Check;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Address;
import dev.tern.store.raft.wire.PlacementPlan;
import dev.tern.store.raft.wire.StoreMessage.Offer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Plans the directory's members, on its leader: one in each active region, and never fewer than
 * three while there are nodes for them. A silent region keeps its member, since it may only be cut
 * off.
 */
public final class DirectoryPlanner {
  private record Heard(Offer offer, long atMs) {}

  private static final long FRESH_MS = 5000;

  private final Map<String, Heard> offers = new HashMap<>();
  private final Map<String, Standing> standings = new HashMap<>();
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
            && wanted.stream()
                .anyMatch(node -> !members.contains(node) && usable().anyMatch(node::equals));
    if (!underWay) {
      plannedFrom = members;
      boolean settled = nowMs - startedAtMs >= StoreNodes.FRESH_MS;
      wanted =
          settled ? replace(members, topology).or(() -> resize(members)).orElse(members) : members;
      Check.that(
          wanted.equals(members) || PlacementPlan.isOneStep(members, wanted),
          "a plan moves several members");
    }
    return wanted;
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

  private Optional<List<Address>> replace(List<Address> members, Topology topology) {
    // A lost member goes first, since those that run may be needed to outvote it.
    for (Address member :
        members.stream().sorted(Comparator.comparing(it -> !standingOf(it).lost())).toList()) {
      Standing standing = standingOf(member);
      boolean departing =
          standing.gone() || (standing == Standing.LEAVING && !needsLeaver(topology));
      if (departing
          || offers.values().stream()
              .anyMatch(heard -> heard.offer().unwanted().contains(member))) {
        List<Address> rest = RegionPlanner.without(members, member);
        Optional<Address> newcomer =
            best(rest)
                .filter(node -> rest.size() < InitialMembers.REPLICAS || inRegion(node, rest) == 0);
        if (newcomer.isPresent()) {
          return Optional.of(with(rest, newcomer.get()));
        }
        if (rest.size() >= (departing ? 1 : InitialMembers.REPLICAS)) {
          return Optional.of(rest);
        }
      }
    }
    return Optional.empty();
  }

  private Optional<List<Address>> resize(List<Address> members) {
    Optional<Address> spare =
        members.stream()
            .filter(
                member ->
                    members.size() >= InitialMembers.REPLICAS && inRegion(member, members) > 1)
            .max(
                Comparator.<Address>comparingLong(member -> inRegion(member, members))
                    .thenComparing(Address::toString));
    List<Address> needed =
        spare.map(member -> RegionPlanner.without(members, member)).orElse(members);
    Optional<Address> newcomer = best(members);
    if (newcomer.isPresent() && inRegion(newcomer.get(), members) == 0) {
      return Optional.of(with(needed, newcomer.get()));
    }
    if (members.size() < InitialMembers.REPLICAS && usable().count() >= InitialMembers.REPLICAS) {
      return newcomer.map(node -> with(members, node));
    }
    return members.size() > InitialMembers.REPLICAS ? Optional.of(needed) : Optional.empty();
  }

  /** A usable node that is no member, from the region with the fewest. */
  private Optional<Address> best(List<Address> members) {
    return usable()
        .filter(node -> !members.contains(node))
        .min(Comparator.comparingLong(node -> inRegion(node, members)));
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
