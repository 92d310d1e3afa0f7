package dev.tern.core.link;

import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import dev.tern.core.standby.StandbyGate;
import java.util.List;
import java.util.function.Consumer;

/** One host's way to the owners of its shards in every region, its own included. */
public final class RegionLinks {
  private final Loop loop;
  private final Cluster cluster;
  private final StandbyGate gate;
  private final Consumer<ShardEnvelope> local;
  private long sent;

  /** Messages for this region go to {@code local} in a later turn, without being encoded. */
  public RegionLinks(Loop loop, Cluster cluster, StandbyGate gate, Consumer<ShardEnvelope> local) {
    this.gate = gate;
    this.loop = loop;
    this.cluster = cluster;
    this.local = local;
  }

  /**
   * A message for another region first waits for the standby. Returns false if it certainly will
   * not leave.
   */
  public boolean send(int region, int shard, CommitStamp postmark, ShardMessage body) {
    return region == cluster.region()
        ? sendAtOnce(region, shard, postmark, body)
        : sendToOwner(region, shard, postmark, body, true);
  }

  /** As {@link #send}, for a message and a mark that no promotion can make untrue. */
  public boolean sendAtOnce(int region, int shard, CommitStamp postmark, ShardMessage body) {
    if (region != cluster.region()) {
      return sendToOwner(region, shard, postmark, body, false);
    }
    sent++;
    ShardEnvelope envelope = new ShardEnvelope(region, region, shard, body);
    loop.execute(() -> local.accept(envelope));
    return true;
  }

  /** As {@link #send}, for a shard that in this region may be another host's. It bears no mark. */
  public boolean sendToOwner(int region, int shard, ShardMessage body) {
    return sendToOwner(region, shard, CommitStamp.NONE, body, true);
  }

  private boolean sendToOwner(
      int region, int shard, CommitStamp postmark, ShardMessage body, boolean gated) {
    sent++;
    ShardEnvelope envelope = new ShardEnvelope(cluster.region(), region, shard, postmark, body);
    Peer owner = cluster.owner(region, shard);
    if (owner == null || cluster.topology().lost(region)) {
      return false;
    }
    if (region == cluster.region()) {
      return owner.send(gate.withNeeds(envelope));
    }
    return gated ? sendAbroad(owner, envelope) : owner.send(envelope);
  }

  /** Sends to a host of another region, through the standby's gate. */
  public boolean sendAbroad(Peer to, ShardEnvelope envelope) {
    return switch (envelope.body()) {
      case ShardMessage.Forward _,
          ShardMessage.Returned _,
          ShardMessage.Relay _,
          ShardMessage.Relayed _ ->
          gate.sendEarly(to, cluster.addressOfOwner(envelope.to(), envelope.shard()), envelope);
      default -> gate.send(to, envelope);
    };
  }

  public boolean reachable(int region, int shard) {
    return outageMs(region, shard) == 0;
  }

  /** Whether there are other regions, and none of them is within reach. */
  public boolean cutOff(int shard) {
    List<Topology.Region> others = others();
    return !others.isEmpty() && others.stream().noneMatch(it -> reachable(it.id(), shard));
  }

  /** The other regions that have neither left nor been lost. */
  public List<Topology.Region> others() {
    return cluster.topology().regions().stream()
        .filter(it -> it.id() != cluster.region() && !it.standing().gone())
        .toList();
  }

  /** For how long a region has been out of reach, or 0 if it is within reach. */
  public long outageMs(int region, int shard) {
    if (region == cluster.region()) {
      return 0;
    }
    long silenceMs = cluster.silenceMs(region, shard);
    return silenceMs < Cluster.OUTAGE_MS ? 0 : silenceMs;
  }

  /** A running count of messages, by which background work paces itself. */
  public long sent() {
    return sent;
  }
}
