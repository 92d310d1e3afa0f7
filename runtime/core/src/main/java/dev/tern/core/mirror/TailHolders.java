package dev.tern.core.mirror;

import dev.tern.core.cluster.Cluster;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which hosts hold this one's updates, and which may hold those of a shard's last owner. */
final class TailHolders {
  private static final int NEIGHBOURS = 2;

  /** Far longer than a successor takes to open a shard that it was given. */
  private static final long REMEMBERED_MS = 10_000;

  private record FormerHosts(List<MembershipStatus.Host> hosts, long endedAtMs) {}

  private final Loop loop;
  private final Cluster cluster;
  private final ArrayDeque<FormerHosts> former = new ArrayDeque<>(0);
  private List<MembershipStatus.Host> present;
  private @Nullable Set<Address> all;
  private final Set<Address> ofDropped = new HashSet<>(0);
  private @Nullable List<List<Address>> pairs;

  TailHolders(Loop loop, Cluster cluster) {
    this.loop = loop;
    this.cluster = cluster;
    this.present = cluster.hosts();
  }

  void regionChanged() {
    List<MembershipStatus.Host> hosts = cluster.hosts();
    if (!addressesOf(hosts).equals(addressesOf(present))) {
      forgetOld();
      former.add(new FormerHosts(present, loop.millis()));
      all = null;
    }
    present = hosts;
  }

  List<Address> neighbours() {
    return neighboursOf(cluster.address(), cluster.hosts());
  }

  /**
   * The region's hosts, and the neighbours of any that it has lately dropped. Those may have been
   * dropped too, and yet live. The loss of one node adds none, so nobody waits for its silence.
   */
  Set<Address> all() {
    regionChanged(); // A shard may open before the listeners hear of its assignment.
    forgetOld();
    if (all == null) {
      all = new LinkedHashSet<>(addressesOf(present));
      Set<Address> listed = Set.copyOf(all);
      ofDropped.clear();
      pairs = null;
      for (FormerHosts then : former) {
        for (Address host : addressesOf(then.hosts())) {
          if (!listed.contains(host)) {
            List<Address> neighbours = neighboursOf(host, then.hosts());
            all.addAll(neighbours);
            ofDropped.addAll(neighbours);
          }
        }
      }
    }
    return all;
  }

  boolean isNeighbourOfDropped(Address host) {
    return all().contains(host) && ofDropped.contains(host);
  }

  /** Whether another host, present or lately dropped, has no neighbour but among these. */
  boolean includeAllNeighboursOfAny(Set<Address> hosts) {
    if (Collections.disjoint(all(), hosts)) {
      return false;
    }
    if (pairs == null) {
      pairs =
          Stream.concat(Stream.of(present), former.stream().map(FormerHosts::hosts))
              .flatMap(
                  then ->
                      addressesOf(then).stream()
                          .filter(host -> !host.equals(cluster.address()))
                          .map(host -> neighboursOf(host, then)))
              .filter(it -> !it.isEmpty())
              .distinct()
              .toList();
    }
    return pairs.stream().anyMatch(hosts::containsAll);
  }

  private void forgetOld() {
    if (former.removeIf(it -> loop.millis() - it.endedAtMs() > REMEMBERED_MS)) {
      all = null;
    }
  }

  /**
   * One host each of two other nodes: in other zones if they can be, and the next after this one
   * that have its loop's number, so that the work is spread.
   */
  private static List<Address> neighboursOf(Address self, List<MembershipStatus.Host> among) {
    List<MembershipStatus.Host> hosts = new ArrayList<>(among);
    int own = addressesOf(hosts).indexOf(self);
    String zone = own < 0 ? "" : hosts.get(own).zone();
    Collections.rotate(hosts, -own);
    hosts.sort(
        Comparator.comparing((MembershipStatus.Host it) -> it.zone().equals(zone))
            .thenComparing(it -> it.address().endpoint() != self.endpoint()));
    Set<Address> nodes = new HashSet<>(Set.of(self.withEndpoint(0)));
    List<Address> chosen = new ArrayList<>(NEIGHBOURS);
    for (Address host : addressesOf(hosts)) {
      if (chosen.size() < NEIGHBOURS && nodes.add(host.withEndpoint(0))) {
        chosen.add(host);
      }
    }
    return chosen;
  }

  private static List<Address> addressesOf(List<MembershipStatus.Host> hosts) {
    return hosts.stream().map(MembershipStatus.Host::address).toList();
  }
}
