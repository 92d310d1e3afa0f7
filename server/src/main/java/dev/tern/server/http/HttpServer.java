package dev.tern.server.http;

import dev.tern.core.Catalog;
import dev.tern.server.config.NodeConfig;
import dev.tern.transport.Transport;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The HTTP port. It deals connections to the node's loops in turn. */
public final class HttpServer {
  private static final int MOST_CONNECTIONS = 8192;

  private static final HttpDecoderConfig DECODING =
      new HttpDecoderConfig().setMaxInitialLineLength(8192).setMaxHeaderSize(16 << 10);

  private final List<Gateway> gateways;
  private final List<Router> routers;
  private final Budget budget = new Budget();
  private final Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();
  private final Channel port;
  private int nextLoop;

  /** Starts to listen. */
  public HttpServer(
      NodeConfig config,
      Transport transport,
      List<Gateway> gateways,
      Catalog catalog,
      Operations operations) {
    OperatorRoutes operator = new OperatorRoutes(operations, config.region());
    String host = config.network().host();
    this.gateways = gateways;
    this.routers =
        gateways.stream()
            .map(gateway -> new Router(gateway, new ActorRoutes(catalog, gateway), operator, host))
            .toList();
    var bind = new InetSocketAddress(config.network().bind(), config.network().httpPort());
    this.port = transport.accept(bind, this::deal);
  }

  /** Takes no more connections. Completes once every open request has been answered. */
  public CompletableFuture<Void> finish() {
    port.close().awaitUninterruptibly();
    return CompletableFuture.allOf(
        connections.stream().map(HttpConnection::finish).toArray(CompletableFuture<?>[]::new));
  }

  private void deal(Channel channel) {
    if (connections.size() >= MOST_CONNECTIONS) {
      channel.unsafe().closeForcibly();
      return;
    }
    nextLoop = (nextLoop + 1) % gateways.size();
    Gateway gateway = gateways.get(nextLoop);
    HttpConnection connection =
        new HttpConnection(channel, gateway.endpoint(), routers.get(nextLoop), budget);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
    // Netty reads a half-closed socket even when told not to, so no other loop may see it first.
    gateway
        .endpoint()
        .adopt(
            channel,
            () ->
                channel
                    .pipeline()
                    .addLast(
                        new HttpRequestDecoder(DECODING), new HttpResponseEncoder(), connection));
  }
}
