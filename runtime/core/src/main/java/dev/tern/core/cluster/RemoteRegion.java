package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.cluster.ClusterMessage.Ping;
import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What this host knows of one other region. */
final class RemoteRegion {
  private static final long LONGEST_ROUND_TRIP_MS = 60_000;

  final int id;
  private final Network network;
  private final @Nullable RemoteHost[] owners = new RemoteHost[Limits.SHARDS];
  private Assignment assignment = Assignment.NONE;
  private Map<Address, RemoteHost> hosts = Map.of();
  private List<RemoteHost> pinged = List.of();
  private long echoedAtMs;
  private long outageEndedAtMs = MembershipTimeouts.NEVER;
  private long roundTripMs = -1;

  /** When a third region last said that this one answers it. */
  long heardOfAtMs = MembershipTimeouts.NEVER;

  /** The oldest {@link #newsAtMs} of the shards that the latest assignment has moved. */
  private long movedNewsAtMs = Long.MAX_VALUE;

  private long unownedNewsAtMs;
  private boolean anyUnowned;

  RemoteRegion(int id, Network network, long nowMs) {
    this.id = id;
    this.network = network;
    this.echoedAtMs = nowMs;
    this.unownedNewsAtMs = nowMs;
  }

  Assignment assignment() {
    return assignment;
  }

  @Nullable RemoteHost owner(int shard) {
    return owners[shard];
  }

  /** The hosts that own a shard number that this host owns too. */
  List<RemoteHost> pinged() {
    return pinged;
  }

  Collection<RemoteHost> hosts() {
    return hosts.values();
  }

  /** A host that the assignment does not list is answered but not remembered. */
  RemoteHost host(Address address) {
    RemoteHost host = hosts.get(address);
    return host != null ? host : new RemoteHost(network, address);
  }

  /** When the shard's owner last echoed or, if it is not being pinged, any host of the region. */
  long echoedAtMs(int shard) {
    RemoteHost owner = owners[shard];
    return owner != null && owner.pinged() ? owner.echoedAtMs() : echoedAtMs;
  }

  long echoedAtMs() {
    return echoedAtMs;
  }

  /** When an outage last ended, of the shard's owner, an earlier owner or the whole region. */
  long outageEndedAtMs(int shard) {
    RemoteHost owner = owners[shard];
    return Math.max(
        outageEndedAtMs, owner == null ? MembershipTimeouts.NEVER : owner.outageEndedAtMs());
  }

  /** See {@link Cluster#newsAgeMs}. */
  long newsAtMs(int shard) {
    RemoteHost owner = owners[shard];
    if (owner == null) {
      return unownedNewsAtMs;
    }
    return owner.pinged() ? owner.news().atMs() : echoedAtMs;
  }

  long newsResumedAtMs(int shard) {
    RemoteHost owner = owners[shard];
    return Math.max(
        outageEndedAtMs(shard),
        owner == null ? MembershipTimeouts.NEVER : owner.news().resumedAtMs());
  }

  /** -1 until measured. */
  long roundTripMs() {
    return roundTripMs;
  }

  void heard(RemoteHost from, Ping ping, long nowMs) {
    from.heard(ping, nowMs);
    long sampleMs = ping.roundTripMs(nowMs);
    if (ping.heldMs() != Ping.NO_ECHO) {
      boolean wasOutOfReach = nowMs - echoedAtMs >= Cluster.OUTAGE_MS;
      echoedAtMs = Math.max(echoedAtMs, from.echoedAtMs());
      if (wasOutOfReach && nowMs - echoedAtMs < Cluster.OUTAGE_MS) {
        outageEndedAtMs = nowMs;
      }
      if (sampleMs >= 0 && sampleMs < LONGEST_ROUND_TRIP_MS) {
        // Queues only ever add to a sample, so the estimate falls at once and rises slowly.
        roundTripMs =
            roundTripMs < 0
                ? sampleMs
                : Math.min(sampleMs, roundTripMs + 1 + (sampleMs - roundTripMs) / 8);
      }
    }
  }

  /** Takes an assignment if it is newer, and returns whether it was. Then {@link #match} again. */
  boolean learn(Assignment heard) {
    if (heard.region() != id || heard.number() <= assignment.number()) {
      return false;
    }
    Assignment before = assignment;
    assignment = heard;
    Map<Address, RemoteHost> next = new LinkedHashMap<>();
    heard.members().forEach(member -> next.put(member.address(), host(member.address())));
    hosts = next;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (before.number() > 0 && !Objects.equals(before.owner(shard), heard.owner(shard))) {
        movedNewsAtMs = Math.min(movedNewsAtMs, newsAtMs(shard));
      }
      owners[shard] = next.get(heard.ownerAddress(shard));
    }
    return true;
  }

  /** Works out whom to ping, given this host's shards, and whether news of the region just came. */
  void match(BitSet ownShards, boolean heardOf, long nowMs) {
    List<RemoteHost> next =
        ownShards.stream()
            .mapToObj(shard -> owners[shard])
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    // A silent host's shards may have gone to one that has never been silent.
    if (pinged.stream().anyMatch(host -> host.outOfReach(nowMs))) {
      outageEndedAtMs = nowMs;
    }
    // A host cannot have been silent before it was spoken to, but its whole region can.
    boolean cutOff = !heardOf && !pinged.isEmpty() && nowMs - echoedAtMs >= Cluster.OUTAGE_MS;
    hosts
        .values()
        .forEach(host -> host.setPinged(next.contains(host), cutOff ? echoedAtMs : nowMs));
    pinged = next;
    if (movedNewsAtMs != Long.MAX_VALUE) {
      pinged.forEach(host -> host.news().inherit(movedNewsAtMs));
      unownedNewsAtMs = anyUnowned ? Math.min(unownedNewsAtMs, movedNewsAtMs) : movedNewsAtMs;
      movedNewsAtMs = Long.MAX_VALUE;
    }
    anyUnowned = Arrays.asList(owners).contains(null);
  }
}
