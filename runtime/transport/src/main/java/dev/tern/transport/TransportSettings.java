package dev.tern.transport;

import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Who a process is, and how it reaches others.
 *
 * @param cluster both ends of a connection must name the same one
 * @param proxy takes, by HTTP CONNECT, every connection to another region
 * @param queueBytes a peer with this much unsent takes no more messages
 * @param idleMs a connection that carried nothing for this long is closed
 * @param preferEpoll false forces NIO, whose timers are only good to a millisecond
 * @param tls asked for each new connection, so that certificates can change; null for plain text
 * @param ids asked for each new connection, since a node may not know them when it starts
 * @param node false for a client, which may only call actors
 */
public record TransportSettings(
    String cluster,
    String region,
    @Nullable InetSocketAddress proxy,
    int queueBytes,
    long idleMs,
    boolean preferEpoll,
    @Nullable Supplier<Tls> tls,
    boolean node,
    Supplier<NodeIds> ids) {

  public static TransportSettings of(String cluster, String region) {
    return new TransportSettings(
        cluster, region, null, 32 << 20, 60_000, true, null, true, () -> NodeIds.UNKNOWN);
  }

  /** Whether a peer is in another region. A client, or its seed, may name none. */
  boolean isFar(String peerRegion) {
    return !region.isEmpty() && !peerRegion.isEmpty() && !region.equals(peerRegion);
  }

  TransportSettings withRegion(String other) {
    return new TransportSettings(
        cluster, other, proxy, queueBytes, idleMs, preferEpoll, tls, node, ids);
  }

  public TransportSettings withProxy(@Nullable InetSocketAddress other) {
    return new TransportSettings(
        cluster, region, other, queueBytes, idleMs, preferEpoll, tls, node, ids);
  }

  public TransportSettings withQueueBytes(int other) {
    return new TransportSettings(
        cluster, region, proxy, other, idleMs, preferEpoll, tls, node, ids);
  }

  public TransportSettings withIdleMs(long other) {
    return new TransportSettings(
        cluster, region, proxy, queueBytes, other, preferEpoll, tls, node, ids);
  }

  public TransportSettings withoutEpoll() {
    return new TransportSettings(cluster, region, proxy, queueBytes, idleMs, false, tls, node, ids);
  }

  public TransportSettings withTls(@Nullable Supplier<Tls> other) {
    return new TransportSettings(
        cluster, region, proxy, queueBytes, idleMs, preferEpoll, other, node, ids);
  }

  public TransportSettings withIds(Supplier<NodeIds> other) {
    return new TransportSettings(
        cluster, region, proxy, queueBytes, idleMs, preferEpoll, tls, node, other);
  }

  public TransportSettings asClient() {
    return new TransportSettings(
        cluster, region, proxy, queueBytes, idleMs, preferEpoll, tls, false, ids);
  }
}
