package dev.tern.transport;

import dev.tern.api.spi.Malformed;
import dev.tern.core.port.Address;
import dev.tern.core.port.CutNumber;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process's endpoints, and the one TCP port, if any, behind which they all listen. */
public final class Transport implements AutoCloseable {
  private static final String PLAIN_TEXT =
      "this cluster speaks only TLS; give the caller the cluster's authority (ca.pem)";

  /**
   * Relayed bytes have a thread of their own, so that they and this node's calls never queue behind
   * each other.
   */
  private static final int RELAY_ENDPOINT = 9000;

  /** The JDK's handshakes, on a node's own port, cost many times what those of HTTP do. */
  private static final int CLIENTS_A_ROUND = 2;

  private static final int PLAYERS_A_ROUND = 16;

  final NameLookups names = new NameLookups();
  final RegionRoutes routes = new RegionRoutes();

  /** A guest shares it, since what the two do is joined within the process. */
  final CutNumber cutNumber;

  /** A guest shares these too, since they spare the other process. */
  final RedialTurns redials;

  volatile IntSupplier lagMicros = () -> 0;

  private final TransportSettings settings;
  private final Sockets sockets;
  private final ProberAddresses probers = new ProberAddresses();
  private final TrafficCounters traffic = new TrafficCounters();
  private final @Nullable RateLimiter limiter;
  private final Map<Integer, Endpoint> endpoints = new ConcurrentHashMap<>();

  private final Map<String, Transport> guests = new ConcurrentHashMap<>();
  private final @Nullable Transport portOwner;
  private volatile String token = "";
  private volatile String subject = "";
  private volatile BiConsumer<Address, String> refusals = (_, _) -> {};
  private volatile @Nullable Address self;
  private @Nullable TurnLoop acceptor;

  private Transport(TransportSettings settings, @Nullable ClientAuthenticator doorman) {
    this.limiter =
        doorman != null && doorman.rates() instanceof RateLimits rates
            ? new RateLimiter(rates, doorman.openFiles().waiting(), traffic)
            : null;
    this.settings = settings;
    this.sockets = new Sockets(settings);
    this.portOwner = null;
    this.cutNumber = new CutNumber();
    this.redials = new RedialTurns();
  }

  private Transport(Transport portOwner, TransportSettings settings) {
    this.limiter = portOwner.limiter;
    this.settings = settings;
    this.sockets = portOwner.sockets;
    this.portOwner = portOwner;
    this.cutNumber = portOwner.cutNumber;
    this.redials = portOwner.redials;
    Address shared = portOwner.address(0);
    self = new Address(settings.region(), shared.host(), shared.port(), 0);
  }

  /** A transport of another region behind this one's port, until it is closed. */
  public Transport guest(String region, Supplier<NodeIds> ids) {
    Transport guest = new Transport(this, settings.withRegion(region).withIds(ids));
    if (region.equals(settings.region()) || guests.putIfAbsent(region, guest) != null) {
      throw new IllegalArgumentException("this port serves " + region + " already");
    }
    return guest;
  }

  /** A transport that only makes connections. Its peers answer over those. */
  public static Transport client(TransportSettings settings) {
    return new Transport(settings, null);
  }

  /** A transport that others reach at the address it binds. Port 0 picks a free one. */
  public static Transport listening(TransportSettings settings, String host, int port) {
    return listening(settings, new InetSocketAddress(host, port), host, null);
  }

  /**
   * A transport that others reach at {@code advertisedHost}, on the port that it binds.
   *
   * @param doorman null takes everyone for a node
   */
  public static Transport listening(
      TransportSettings settings,
      InetSocketAddress bind,
      String advertisedHost,
      @Nullable ClientAuthenticator doorman) {
    Transport transport = new Transport(settings, doorman);
    PeerAuthenticator admission = new PeerAuthenticator(settings, doorman, transport.limiter);
    try {
      HandshakePacer pacer =
          new HandshakePacer(
              transport.acceptor(), transport::lagNanos, CLIENTS_A_ROUND, new ProberAddresses());
      Channel port =
          transport.accept(
              bind, channel -> transport.receive(Sockets.meet(channel), admission, pacer));
      int number = ((InetSocketAddress) port.localAddress()).getPort();
      transport.self = new Address(settings.region(), advertisedHost, number, 0);
      return transport;
    } catch (RuntimeException e) {
      transport.close();
      throw e;
    }
  }

  /** Starts an endpoint that sends at the end of every turn. */
  public Endpoint endpoint(int id) {
    return endpoint(id, 0);
  }

  /**
   * Starts an endpoint and its thread.
   *
   * @param lingerNanos the least time between two rounds of sending; what is sent meanwhile waits
   *     and leaves together
   */
  public synchronized Endpoint endpoint(int id, long lingerNanos) {
    if (endpoints.containsKey(id)) {
      throw new IllegalArgumentException("endpoint " + id + " exists already; pick another id");
    }
    Endpoint endpoint = new Endpoint(this, id, lingerNanos);
    endpoints.put(id, endpoint);
    return endpoint;
  }

  /** Where others reach an endpoint of this transport. */
  public Address address(int endpoint) {
    Address own = self;
    if (own == null) {
      throw new IllegalStateException("a client-only transport has no address");
    }
    return own.withEndpoint(endpoint);
  }

  /** Sets the token that a client shows, on the connections that are open too. */
  public void present(String newer) {
    token = newer;
    endpoints.values().forEach(Endpoint::renewToken);
  }

  /** Whom a node last took this client's token for. Only a node knows its issuer's prefix. */
  public String subject() {
    return subject;
  }

  /** Under another subject, the repeat of an open call would be a new one. */
  void welcomedAs(String named) {
    if (!subject.isEmpty() && !subject.equals(named)) {
      throw new Malformed("that node takes the token for another subject; use a client for each");
    }
    subject = named;
  }

  /** Sets who hears, on an endpoint's thread, why an address would not take a connection. */
  public void onRefusal(BiConsumer<Address, String> listener) {
    refusals = listener;
  }

  /** For a channel that {@link #accept} gave. Null if nobody is limited. */
  public @Nullable ClientThrottle throttleFor(Channel channel) {
    return limiter == null ? null : new ClientThrottle(limiter, channel);
  }

  /** For the channels that {@link #accept} gave, and that this endpoint has adopted. */
  public HandshakePacer newPacerOn(Endpoint endpoint) {
    return new HandshakePacer(endpoint.eventLoop(), this::lagNanos, PLAYERS_A_ROUND, probers);
  }

  /** Of the slowest loop. A newcomer brings work for the hosts and the store too. */
  private long lagNanos() {
    long nowNanos = System.nanoTime();
    long mostNanos = 0;
    for (Endpoint endpoint : endpoints.values()) {
      mostNanos = Math.max(mostNanos, endpoint.poller().turns.lagNanos(nowNanos));
    }
    return mostNanos;
  }

  /** For each region whose link is being gone round, the region that relays. */
  public Map<String, String> detours() {
    return routes.detours(System.nanoTime() / 1_000_000);
  }

  public TrafficCounters traffic() {
    return traffic;
  }

  /**
   * Opens a port for another protocol, such as HTTP, until it or this transport is closed.
   *
   * @param arrivals takes each new channel on the accepting thread, before it belongs to any loop;
   *     see {@link Endpoint#adopt}
   */
  public Channel accept(InetSocketAddress bind, Consumer<Channel> arrivals) {
    ChannelFactory<ServerChannel> ports = sockets::newServerChannel;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor())
            .channelFactory(ports)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new SimpleChannelInboundHandler<Channel>() {
                  @Override
                  protected void channelRead0(ChannelHandlerContext context, Channel channel) {
                    if (limiter == null) {
                      arrivals.accept(channel);
                    } else {
                      limiter.arrive(channel, arrivals);
                    }
                  }
                })
            // Never reached, because the handler above keeps every channel.
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(bind)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on %s:%d (%s); stop what is using the port, or choose another"
              .formatted(bind.getHostString(), bind.getPort(), bound.cause().getMessage()),
          new IOException(bound.cause()));
    }
    return bound.channel();
  }

  /** Its thread takes this lock to start a relay, so nobody may wait for it with the lock held. */
  private synchronized TurnLoop acceptor() {
    if (acceptor == null) {
      acceptor = new TurnLoop("tern-accept", sockets.ioHandlers(), () -> {});
    }
    return acceptor;
  }

  /** Sends what is queued if the sockets take it at once, and stops every thread. */
  @Override
  public void close() {
    if (portOwner != null) {
      portOwner.guests.remove(settings.region(), this);
    }
    TurnLoop accepting;
    synchronized (this) {
      accepting = acceptor;
    }
    if (accepting != null) {
      accepting.stop();
    }
    endpoints.values().forEach(Endpoint::close);
  }

  /** Says what its loops give as their {@linkplain Endpoint#lagMicros lag}. */
  public void measureLagBy(IntSupplier meter) {
    lagMicros = meter;
  }

  private void receive(Channel channel, PeerAuthenticator admission, HandshakePacer pacer) {
    channel.parent().eventLoop().register(channel);
    admission.arrived(channel);
    if (settings.tls() != null) {
      ByteBuf refusal = new Handshake.Reply(Handshake.Verdict.REFUSED, PLAIN_TEXT).encode();
      channel.pipeline().addLast(settings.tls().get().gate(ByteBufUtil.getBytes(refusal), pacer));
      refusal.release();
    }
    channel.pipeline().addLast(new InboundHandshake(this, admission));
  }

  String token() {
    return token;
  }

  void refused(Address by, String reason) {
    refusals.accept(by, reason);
  }

  TransportSettings settings() {
    return settings;
  }

  Sockets sockets() {
    return sockets;
  }

  synchronized Endpoint relayEndpoint() {
    return find(RELAY_ENDPOINT) instanceof Endpoint running ? running : endpoint(RELAY_ENDPOINT);
  }

  @Nullable Endpoint find(int id) {
    return endpoints.get(id);
  }

  void forget(Endpoint endpoint) {
    endpoints.remove(endpoint.id(), endpoint);
  }

  boolean isOwn(Address address) {
    Address own = self;
    return own != null
        && own.port() == address.port()
        && own.host().equals(address.host())
        && !settings.isFar(address.region());
  }

  boolean isGuest() {
    return portOwner != null;
  }

  /** The guest of that region, or else this transport. */
  Transport serving(String region) {
    return guests.getOrDefault(region, this);
  }
}
