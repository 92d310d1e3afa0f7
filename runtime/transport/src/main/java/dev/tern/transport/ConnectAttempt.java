package dev.tern.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.transport.Handshake.Hello;
import dev.tern.transport.Handshake.Reply;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to reach an address: the TCP connection, a proxy's tunnel, TLS, and the handshake.
 * With a relay, all of those are with that node, which answers for the one that is wanted.
 */
final class ConnectAttempt extends ByteToMessageDecoder {
  static final long TIMEOUT_MS = 3000;

  /** Both ends have then paid for TLS, and on busy machines a new dial would be no quicker. */
  static final long MORE_ONCE_ANSWERED_MS = 6000;

  private static final int LONGEST_PROXY_REPLY_BYTES = 8192;

  /** Hears exactly one of these, on the endpoint's thread, unless the dial is cancelled. */
  interface Listener {
    void welcomed(ConnectAttempt dial, Channel channel);

    /**
     * The other side said no, or hung up.
     *
     * @param refusal what an operator must mend; null if the peer is merely down
     */
    void declined(ConnectAttempt dial, @Nullable String refusal);

    /** Nothing came from the other side in time, or the relay failed. */
    void unanswered(ConnectAttempt dial);
  }

  private final Endpoint endpoint;
  private final TransportSettings settings;
  private final Address address;
  private final Listener listener;
  private final Hello hello;
  private final long startedMs;

  /** The node that is dialled: the relay if there is one, or else the one at the address. */
  private final Address hop;

  private @Nullable Channel channel;
  private Loop.Timer deadline;
  private boolean awaitingTunnel;
  private boolean connected;
  private boolean answered;
  private boolean over;
  private boolean foundNoNode;

  private ConnectAttempt(
      Endpoint endpoint, Address address, Address hop, Hello hello, Listener listener) {
    this.endpoint = endpoint;
    this.settings = endpoint.transport().settings();
    this.address = address;
    this.listener = listener;
    this.hop = hop;
    this.hello = hello;
    this.startedMs = endpoint.millis();
    this.deadline = endpoint.scheduleMs(TIMEOUT_MS, this::timeOut);
  }

  static ConnectAttempt start(
      Endpoint endpoint, Address address, @Nullable Address relay, Listener listener) {
    TransportSettings settings = endpoint.transport().settings();
    NodeIds ids = settings.ids().get();
    Hello hello =
        new Hello(
            settings.cluster(),
            settings.region(),
            address.endpoint(),
            settings.node(),
            endpoint.transport().token(),
            ids.cluster(),
            ids.store(),
            address.region(),
            relay == null ? null : address);
    Address hop = relay == null ? address : relay;
    ConnectAttempt dial = new ConnectAttempt(endpoint, address, hop, hello, listener);
    dial.lookUp();
    return dial;
  }

  /** A relay's own dial, for the node that sent it this hello. */
  static ConnectAttempt onBehalfOf(
      Hello caller, Endpoint endpoint, Address address, Listener listener) {
    ConnectAttempt dial =
        new ConnectAttempt(endpoint, address, address, caller.forTarget(), listener);
    dial.lookUp();
    return dial;
  }

  @Nullable Address relay() {
    return hello.onward() == null ? null : hop;
  }

  long ageMs() {
    return endpoint.millis() - startedMs;
  }

  /** Whether the other machine has taken the connection, so that any silence is its process's. */
  boolean connected() {
    return connected;
  }

  /** Whether the other process has begun its side of TLS. */
  boolean answered() {
    return answered;
  }

  /** Whether it was declined by a closed port, a hang-up or a proxy's failure, and by no node. */
  boolean foundNoNode() {
    return foundNoNode;
  }

  /** The token in this dial's hello. */
  String token() {
    return hello.token();
  }

  void cancel() {
    over = true;
    deadline.cancel();
    if (channel != null) {
      channel.close();
    }
  }

  private void lookUp() {
    InetSocketAddress proxy = hop.region().equals(settings.region()) ? null : settings.proxy();
    awaitingTunnel = proxy != null;
    String host = proxy != null ? proxy.getHostString() : hop.host();
    int port = proxy != null ? proxy.getPort() : hop.port();
    var _ =
        endpoint
            .transport()
            .names
            .find(host)
            .whenComplete((found, _) -> endpoint.execute(() -> connect(found, port)));
  }

  private void connect(@Nullable InetAddress host, int port) {
    if (host == null) {
      decline("its host name is unknown");
    }
    if (over) {
      return;
    }
    ChannelFactory<Channel> channels = endpoint.transport().sockets()::newChannel;
    Bootstrap bootstrap =
        new Bootstrap().group(endpoint.eventLoop()).channelFactory(channels).handler(this);
    ChannelFuture connected = bootstrap.connect(host, port);
    channel = connected.channel();
    connected.addListener(
        outcome -> {
          if (!outcome.isSuccess()) {
            decline(null);
          }
        });
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (awaitingTunnel) {
      context.writeAndFlush(Unpooled.copiedBuffer(tunnelRequest(), US_ASCII));
    } else {
      sayHello(context);
    }
  }

  private String tunnelRequest() {
    String host = hop.host().contains(":") ? "[" + hop.host() + "]" : hop.host();
    String target = host + ":" + hop.port();
    return String.join(
        "\r\n",
        "CONNECT " + target + " HTTP/1.1",
        "Host: " + target,
        "Tern-From: " + settings.region(),
        "Tern-To: " + hop.region(),
        "Tern-For: " + hello.region(),
        "",
        "");
  }

  private void sayHello(ChannelHandlerContext context) {
    connected = true;
    endpoint.transport().sockets().prepare(context.channel());
    if (settings.tls() == null) {
      context.writeAndFlush(hello.encode());
      return;
    }
    SslHandler tls =
        settings.tls().get().dial(context.channel(), hop.host(), hop.port(), () -> answered = true);
    context.pipeline().addFirst(tls);
    tls.handshakeFuture()
        .addListener(
            shaken -> {
              if (!shaken.isSuccess()) {
                exceptionCaught(context, shaken.cause());
              } else if (Tls.reachesNodeOf(settings.cluster(), context.channel())) {
                context.writeAndFlush(hello.encode());
              } else {
                decline("its certificate is not one of cluster \"" + settings.cluster() + "\"");
              }
            });
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf stream, List<Object> unused) {
    try {
      if (over) {
        stream.skipBytes(stream.readableBytes());
      } else if (awaitingTunnel) {
        readTunnelReply(context, stream);
      } else {
        readReply(context, stream);
      }
    } catch (Malformed e) {
      decline(e.getMessage());
    }
  }

  private void readTunnelReply(ChannelHandlerContext context, ByteBuf stream) {
    String reply = stream.toString(US_ASCII);
    int end = reply.indexOf("\r\n\r\n");
    if (end < 0) {
      if (reply.length() > LONGEST_PROXY_REPLY_BYTES) {
        throw new Malformed("the proxy's reply does not end; check that it speaks HTTP");
      }
      return;
    }
    stream.skipBytes(end + 4);
    String status = reply.substring(0, reply.indexOf("\r\n"));
    if (status.matches("HTTP/1\\.[01] 200.*")) {
      awaitingTunnel = false;
      sayHello(context);
    } else {
      decline(status.matches("HTTP/1\\.[01] 5.*") ? null : "the proxy answered " + status);
    }
  }

  private void readReply(ChannelHandlerContext context, ByteBuf stream) {
    Input body = Handshake.unwrap(stream);
    if (body == null) {
      return;
    }
    Reply reply = Reply.read(body);
    switch (reply.verdict()) {
      case ABSENT -> declinedByTarget(null);
      case REFUSED -> declinedByTarget(reply.text());
      case NO_ROUTE -> giveUp();
      case WELCOME -> {
        if (endpoint.transport().isGuest() && !reply.text().equals(address.region())) {
          declinedByTarget(null); // That node has yet to start its guest.
          return;
        }
        requireRegion(reply.text());
        endpoint.transport().welcomedAs(reply.subject());
        over = true;
        deadline.cancel();

        listener.welcomed(this, context.channel());
        context.pipeline().remove(this);
      }
    }
  }

  /**
   * Every region has the same groups and shards, so another region's node would answer as if it
   * were the one meant. No region is named to a client, or by an older node.
   */
  private void requireRegion(String found) {
    if (!found.isEmpty() && !found.equals(address.region())) {
      throw new Malformed(
          "that is a node of region %s, not of %s; check the seeds, the founders and store.directory, unless a promoted region is starting there"
              .formatted(found, address.region()));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    decline(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    decline(
        switch (Tls.failureIn(cause)) {
          case SslClosedEngineException _ -> null;
          case NotSslRecordException _ -> "it does not speak TLS; secure both ends or neither";
          // In TLS 1.3 the dialler finishes first, so a refusal of its certificate comes
          // afterwards.
          case SSLException e ->
              "TLS failed ("
                  + Tls.reasonFor(e)
                  + "); check that both ends have the same authority, and that the certificate names the host";
          case null -> null;
        });
  }

  /** The node that was dialled has failed us. If that is a relay, the target may well be up. */
  private void decline(@Nullable String refusal) {
    if (relay() == null) {
      foundNoNode = refusal == null;
      declinedByTarget(refusal);
    } else {
      giveUp();
    }
  }

  private void declinedByTarget(@Nullable String refusal) {
    if (!over) {
      cancel();
      listener.declined(this, refusal);
    }
  }

  private void timeOut() {
    if (answered && relay() == null) {
      deadline = endpoint.scheduleMs(MORE_ONCE_ANSWERED_MS, this::giveUp);
    } else {
      giveUp();
    }
  }

  private void giveUp() {
    if (!over) {
      cancel();
      listener.unanswered(this);
    }
  }
}
