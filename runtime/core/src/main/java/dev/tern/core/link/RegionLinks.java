package dev.tern.core.link;

import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import dev.tern.core.standby.StandbyGate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One host's way to the owners of its shards in every region, its own included. */
public final class RegionLinks {
  private final Loop loop;
  private final Cluster cluster;
  private final StandbyGate gate;
  private final int pieceBytes;
  private final LongSupplier room;
  private final BiConsumer<Peer, ShardEnvelope> receiver;
  private final Peer self = this::sendToSelf;
  private final PartialMessages partials;

  /** A later region may listen at the addresses of an earlier one. */
  private record Destination(int region, Peer host) {}

  private final Map<Destination, HostLink> links = new HashMap<>();
  private final List<HostLink> linksById = new ArrayList<>();
  private long sent;

  /**
   * @param room the bytes that this host's sequencers can take now, of backlogs
   * @param receiver is given each message that came in pieces, and in a later turn those for this
   *     region, which are not encoded
   */
  public RegionLinks(
      Loop loop,
      Cluster cluster,
      StandbyGate gate,
      int pieceBytes,
      LongSupplier room,
      BiConsumer<Peer, ShardEnvelope> receiver) {
    this.gate = gate;
    this.loop = loop;
    this.cluster = cluster;
    this.pieceBytes = pieceBytes;
    this.room = room;
    this.receiver = receiver;
    this.partials = new PartialMessages(loop);
  }

  /** The link to a shard's owner in a region, or null if it has none. */
  public @Nullable HostLink to(int region, int shard) {
    Peer owner = region == cluster.region() ? self : cluster.owner(region, shard);
    return owner == null || cluster.topology().lost(region)
        ? null
        : links.computeIfAbsent(new Destination(region, owner), this::open);
  }

  /** Wraps a message that a {@link HostLink} is about to send. */
  public ShardEnvelope envelope(int region, int shard, CommitStamp postmark, ShardMessage body) {
    sent++;
    CommitStamp stamp = region == cluster.region() ? CommitStamp.NONE : postmark;
    return new ShardEnvelope(cluster.region(), region, shard, stamp, body);
  }

  public void receive(Peer from, int region, ShardMessage.AboutLink message) {
    switch (message) {
      case ShardMessage.LinkProbe it -> {
        ShardMessage echo =
            new ShardMessage.LinkEcho(it.link(), it.mark(), Math.max(0, room.getAsLong()));
        from.send(new ShardEnvelope(cluster.region(), region, 0, echo));
      }
      case ShardMessage.LinkEcho it -> {
        if (it.link() < linksById.size()) {
          linksById.get(it.link()).take(it);
        }
      }
      case ShardMessage.Piece it -> {
        if (partials.add(it) instanceof ShardEnvelope whole) {
          receiver.accept(from, whole);
        }
      }
    }
  }

  /** For how long news for a host of another region has been waiting for its link. */
  public int newsHeldMs(int region, Peer host) {
    return links.get(new Destination(region, host)) instanceof HostLink it ? it.newsHeldMs() : 0;
  }

  private HostLink open(Destination to) {
    Consumer<ShardMessage.AboutLink> control =
        body -> to.host().send(new ShardEnvelope(cluster.region(), to.region(), 0, body));
    linksById.add(
        new HostLink(loop, linksById.size(), to.host(), control, pieceBytes, to.host() == self));
    return linksById.getLast();
  }

  private boolean sendToSelf(Message envelope) {
    loop.execute(() -> receiver.accept(self, (ShardEnvelope) envelope));
    return true;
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
    return self.send(envelope(region, shard, postmark, body));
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
    if (LoneMessage.takesItsTurn(body, pieceBytes) && to(region, shard) instanceof HostLink link) {
      Runnable send = () -> link.offer(lone(envelope));
      if (gated) {
        gate.whenSafe(send, () -> {});
      } else {
        send.run();
      }
      return true;
    }
    return gated ? sendAbroad(owner, envelope) : owner.send(envelope);
  }

  private LoneMessage lone(ShardEnvelope envelope) {
    return new LoneMessage(
        envelope,
        cluster.topology().is(cluster.region(), Topology.Standing.LEAVING),
        it ->
            reachable(envelope.to(), envelope.shard())
                && it == to(envelope.to(), envelope.shard()));
  }

  /** Whether an attempt of a handover or a bequest still waits for its link. */
  public boolean carries(int region, int shard, ShardMessage body) {
    return to(region, shard) instanceof HostLink link
        && link.carries(lone(new ShardEnvelope(cluster.region(), region, shard, body)));
  }

  /** For how long this region's leave has given some link more than it can take. */
  public long leaveHeldMs() {
    long heldMs = 0;
    for (HostLink link : linksById) {
      heldMs = Math.max(heldMs, link.leaveHeldMs());
    }
    return heldMs;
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
