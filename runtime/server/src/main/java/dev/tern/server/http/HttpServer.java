package dev.tern.server.http;

import dev.tern.server.config.NodeConfig;
import dev.tern.server.security.NodeAuthentication;
import dev.tern.transport.ConnectionLimiter;
import dev.tern.transport.Endpoint;
import dev.tern.transport.HandshakePacer;
import dev.tern.transport.OpenFiles;
import dev.tern.transport.Tls;
import dev.tern.transport.Transport;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The HTTP port. It deals connections to the node's loops in turn. */
public final class HttpServer {

  private static final HttpDecoderConfig DECODING =
      new HttpDecoderConfig().setMaxInitialLineLength(8192).setMaxHeaderSize(16 << 10);

  private static final byte[] PLAIN_TEXT =
"""
HTTP/1.1 400 Bad Request\r
Content-Type: application/json\r
Connection: close\r
\r
{"status":"invalid","reason":"this port speaks only TLS; use https://"}
"""
          .getBytes(StandardCharsets.US_ASCII);

  /**
   * For each loop. Its sockets may watch at every host, so those hosts' budgets do not bound it.
   */
  private static final long WATCHED_BYTES =
      Math.max(40 << 20, Runtime.getRuntime().maxMemory() / 16);

  private final List<Gateway> gateways;
  private final @Nullable Supplier<Tls> tls;

  /** A WebSocket counts here only until it has said hello. */
  private final ConnectionLimiter crowd;

  /** Those that no loop has taken yet have the room that the crowd leaves, and this much more. */
  private final int spareArrivals;

  private final AtomicInteger arrivals = new AtomicInteger();

  private final List<Router> routers;
  private final List<AcceptQueue> queues;
  private final HttpMemoryBudget budget = new HttpMemoryBudget();
  private final Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();
  private final Transport transport;
  private final InetAddress bind;
  private @Nullable Channel port;
  private int portNumber;
  private int nextLoop;

  /** It takes no connection before {@link #listenOn}. */
  public HttpServer(
      NodeConfig config,
      Transport transport,
      List<Gateway> gateways,
      NodeAuthentication access,
      OperatorApi operations) {
    this(config, transport, gateways, access, operations, access.openFiles());
  }

  HttpServer(
      NodeConfig config,
      Transport transport,
      List<Gateway> gateways,
      NodeAuthentication access,
      OperatorApi operations,
      OpenFiles files) {
    this.crowd = ConnectionLimiter.ofAtMost(files.http());
    this.spareArrivals = files.waiting();
    ConnectionLimiter players = new ConnectionLimiter(config.network().maxSockets());
    OperatorRoutes operator = new OperatorRoutes(operations, config.region(), players);
    this.tls = access.webTls();
    OriginCheck origins = new OriginCheck(config.network(), tls != null);
    this.gateways = gateways;
    for (Gateway gateway : gateways) {
      gateway.endpoint().execute(() -> gateway.caller().limitWatchedValues(WATCHED_BYTES));
    }
    this.transport = transport;

    this.routers =
        gateways.stream()
            .map(
                gateway -> {
                  ActorRoutes actors = new ActorRoutes(access.policy(), gateway);
                  WebSocketUpgrader sockets =
                      new WebSocketUpgrader(
                          gateway,
                          new LoadShedder(
                              gateway.endpoint(),
                              () -> gateway.routes().region() != 0 && operations.warm(),
                              madeByMs -> gateway.caller().stopAwaitingVerdicts(madeByMs)),
                          actors,
                          access,
                          budget,
                          new Fanout(gateway.endpoint()),
                          players,
                          new OpenSockets(gateway.endpoint()).closingOnceLeft(gateway.routes()),
                          new BeatRounds(gateway.endpoint()),
                          transport.newPacerOn(gateway.endpoint()));
                  return new Router(
                      gateway, actors, operator, origins, new PathAuthorizer(access), sockets);
                })
            .toList();
    this.queues = IntStream.range(0, gateways.size()).mapToObj(this::queueOf).toList();
    HttpWarmup.run(access.policy().catalog());
    this.bind = config.network().bind();
  }

  /** Opens a port, in place of any other. The connections that it has stay. */
  public synchronized void listenOn(int number) {
    Channel last = port;
    if (last == null || portNumber != number) {
      port = transport.accept(new InetSocketAddress(bind, number), this::deal);
      portNumber = number;
      if (last != null) {
        last.close().awaitUninterruptibly();
      }
    }
  }

  /**
   * Closes the WebSockets, over some seconds if they are many, and takes no more. Completes once
   * all have gone.
   */
  public CompletableFuture<Void> sendPlayersAway() {
    return CompletableFuture.allOf(
        routers.stream()
            .map(it -> it.sockets().open().sendAway())
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Takes no more connections. Completes once every open request has been answered. */
  public synchronized CompletableFuture<Void> finish() {
    if (port != null) {
      port.close().awaitUninterruptibly();
    }
    return CompletableFuture.allOf(
            queues.stream().map(AcceptQueue::drain).toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> finishConnections());
  }

  private CompletableFuture<Void> finishConnections() {
    return CompletableFuture.allOf(
        connections.stream().map(HttpConnection::finish).toArray(CompletableFuture<?>[]::new));
  }

  private void deal(Channel channel) {
    if (arrivals.get() >= crowd.room() + spareArrivals) {
      channel.unsafe().closeForcibly();
      return;
    }
    arrivals.incrementAndGet();
    nextLoop = (nextLoop + 1) % gateways.size();
    queues.get(nextLoop).add(channel);
  }

  private AcceptQueue queueOf(int loop) {
    Endpoint endpoint = gateways.get(loop).endpoint();
    return new AcceptQueue(
        endpoint,
        arrivals::decrementAndGet,
        (channel, acceptedAtMs, start) -> {
          HttpConnection connection =
              new HttpConnection(
                  channel,
                  acceptedAtMs,
                  endpoint,
                  routers.get(loop),
                  budget,
                  crowd,
                  transport.throttleFor(channel));
          connections.add(connection);
          channel.closeFuture().addListener(_ -> connections.remove(connection));
          // Netty reads a half-closed socket even when told not to, so no other loop may see it
          // first.
          endpoint.adopt(
              channel,
              () -> serve(channel, connection, start, routers.get(loop).sockets().handshakes()));
        });
  }

  private void serve(
      Channel channel, HttpConnection connection, byte[] start, HandshakePacer pacer) {
    crowd.enter(channel);
    arrivals.decrementAndGet();
    if (tls != null) {
      channel.pipeline().addLast(tls.get().gate(PLAIN_TEXT, pacer));
    }
    channel
        .pipeline()
        .addLast(new HttpRequestDecoder(DECODING), new HttpResponseEncoder(), connection);
    if (start.length > 0) {
      channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(start)).fireChannelReadComplete();
    }
  }
}
