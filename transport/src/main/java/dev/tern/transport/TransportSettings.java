package dev.tern.transport;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Who a process is, and how it reaches others.
 *
 * @param cluster both ends of a connection must name the same one
 * @param proxy takes, by HTTP CONNECT, every connection to another region
 * @param queueBytes a peer with this much unsent takes no more messages
 * @param idleMs a connection that carried nothing for this long is closed
 * @param preferEpoll false forces NIO, whose timers are only good to a millisecond
 */
public record TransportSettings(
    String cluster,
    String region,
    @Nullable InetSocketAddress proxy,
    int queueBytes,
    long idleMs,
    boolean preferEpoll) {

  public static TransportSettings of(String cluster, String region) {
    return new TransportSettings(cluster, region, null, 32 << 20, 60_000, true);
  }

  /** Whether a peer is in another region. A client, or its seed, may name none. */
  boolean isFar(String peerRegion) {
    return !region.isEmpty() && !peerRegion.isEmpty() && !region.equals(peerRegion);
  }

  public TransportSettings withProxy(@Nullable InetSocketAddress other) {
    return new TransportSettings(cluster, region, other, queueBytes, idleMs, preferEpoll);
  }

  public TransportSettings withQueueBytes(int other) {
    return new TransportSettings(cluster, region, proxy, other, idleMs, preferEpoll);
  }

  public TransportSettings withIdleMs(long other) {
    return new TransportSettings(cluster, region, proxy, queueBytes, other, preferEpoll);
  }

  public TransportSettings withoutEpoll() {
    return new TransportSettings(cluster, region, proxy, queueBytes, idleMs, false);
  }
}
