package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Ping;
import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A host of another region, and the state of this host's pings with it. Times are real, in ms. */
final class RemoteHost {
  /** Longer than any round trip: what is still unacknowledged after this was lost. */
  private static final long LOST_MS = 600;

  private final Network network;
  private final Address address;
  private final RemoteNews news = new RemoteNews();
  private @Nullable Peer peer;
  private boolean pinged;
  private long echoedAtMs = MembershipTimeouts.NEVER;
  private long outageEndedAtMs = MembershipTimeouts.NEVER;
  private long heardAtMs = MembershipTimeouts.NEVER;
  private long sentAtMs = MembershipTimeouts.NEVER;
  private long timeToldAtMs = MembershipTimeouts.NEVER;
  private long theirSentMs;
  private ViewVersion told = ViewVersion.NOTHING;
  private long toldAtMs = MembershipTimeouts.NEVER;

  RemoteHost(Network network, Address address) {
    this.network = network;
    this.address = address;
  }

  Address address() {
    return address;
  }

  Peer peer() {
    if (peer == null) {
      peer = network.peer(address);
    }
    return peer;
  }

  /** Whether it owns a shard number that this host owns too. */
  boolean pinged() {
    return pinged;
  }

  /** One that was not pinged until now counts as silent from {@code silentSinceMs}. */
  void setPinged(boolean now, long silentSinceMs) {
    if (now && !pinged) {
      echoedAtMs = silentSinceMs;
      news.startAt(silentSinceMs);
    }
    pinged = now;
  }

  long echoedAtMs() {
    return echoedAtMs;
  }

  boolean outOfReach(long nowMs) {
    return pinged && nowMs - echoedAtMs >= Cluster.OUTAGE_MS;
  }

  long outageEndedAtMs() {
    return outageEndedAtMs;
  }

  RemoteNews news() {
    return news;
  }

  long sentAtMs() {
    return sentAtMs;
  }

  void heard(Ping ping, long nowMs) {
    boolean wasOutOfReach = outOfReach(nowMs);
    heardAtMs = nowMs;
    theirSentMs = ping.sentMs();
    if (ping.heldMs() != Ping.NO_ECHO) {
      // An echo waits up to one period for its ride. Any longer means that our pings stopped
      // arriving.
      echoedAtMs =
          Math.max(
              echoedAtMs, nowMs - Math.max(0, ping.heldMs() - MembershipTimeouts.HEARTBEAT_MS));
      // By this host's clock, so that a ping which was held up is not taken for a recent one.
      long leftAtMs = Math.min(nowMs, ping.echoedMs() + ping.heldMs());
      news.heard(leftAtMs, ping.newsHeldMs(), nowMs);
    }
    if (wasOutOfReach && !outOfReach(nowMs)) {
      outageEndedAtMs = nowMs;
    }
    if (ping.kind() == Ping.Kind.QUESTION || nowMs - toldAtMs > LOST_MS) {
      told = ping.known();
    }
  }

  /** Sends a ping, with whatever of the chart has not been sent before. */
  void ping(
      Address self,
      ClusterView chart,
      ViewVersion ofTheirs,
      boolean answer,
      RegionClock clock,
      int newsHeldMs,
      int watchersWaitMs,
      BitSet hears,
      long nowMs) {
    sentAtMs = nowMs;
    ViewUpdate news = chart.newsFor(told);
    if (!news.equals(ViewUpdate.NONE)) {
      told = chart.known();
      toldAtMs = nowMs;
    }
    Ping.Kind kind =
        answer
            ? Ping.Kind.ANSWER
            : nowMs - heardAtMs > LOST_MS ? Ping.Kind.QUESTION : Ping.Kind.ROUTINE;
    boolean tellsTime = kind != Ping.Kind.ROUTINE || nowMs - timeToldAtMs >= ClockReading.EVERY_MS;
    timeToldAtMs = tellsTime ? nowMs : timeToldAtMs;
    int heldMs = (int) Math.min(nowMs - heardAtMs, Ping.NO_ECHO);
    peer()
        .send(
            new Ping(
                self,
                chart.region(),
                kind,
                ofTheirs,
                news,
                nowMs,
                theirSentMs,
                heldMs,
                newsHeldMs,
                watchersWaitMs,
                hears,
                !tellsTime
                    ? null
                    : kind == Ping.Kind.ROUTINE ? clock.read() : clock.readWithLeaps()));
  }
}
