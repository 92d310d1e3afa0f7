package dev.tern.bench.players;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.transport.Endpoint;
import dev.tern.transport.HandshakeQueue;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakerFactory;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.function.Consumer;

/** One WebSocket over TLS, from its dial to its end. Use it only on its loop. */
final class PlayerChannel extends SimpleChannelInboundHandler<Object> {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int LARGEST_MESSAGE_BYTES = 16 << 20;

  /** Real players do their handshakes side by side, each on its own device. */
  private static final HandshakeQueue HANDSHAKES =
      new HandshakeQueue(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

  /** As the peer's port, it keeps one player from resuming another's TLS session. */
  private static final int NO_RESUMPTION = -1;

  private final Channel channel =
      Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  private final PlayerEntry.WebPort port;
  private final WebSocketClientHandshaker upgrade;
  private final Runnable opened;
  private final Consumer<JsonNode> received;

  PlayerChannel(PlayerEntry.WebPort port, Runnable opened, Consumer<JsonNode> received) {
    this.port = port;
    this.opened = opened;
    this.received = received;
    this.upgrade =
        WebSocketClientHandshakerFactory.newHandshaker(
            URI.create("wss://" + port.node().host() + ":" + port.port() + "/v1/socket"),
            WebSocketVersion.V13,
            null,
            false,
            EmptyHttpHeaders.INSTANCE,
            LARGEST_MESSAGE_BYTES);
  }

  /** {@code closed} runs once, in a turn of its own, however far the socket came. */
  void dial(Endpoint loop, SslContext tls, Runnable closed) {
    String host = port.node().host();
    channel
        .pipeline()
        .addLast(
            tls.newHandler(channel.alloc(), host, NO_RESUMPTION, HANDSHAKES.handshakeOf(channel)),
            new HttpClientCodec(),
            new HttpObjectAggregator(8192),
            this);
    loop.adopt(
        channel,
        () -> {
          channel.closeFuture().addListener(_ -> loop.execute(closed));
          channel
              .connect(new InetSocketAddress(host, port.port()))
              .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        });
  }

  PlayerEntry.WebPort port() {
    return port;
  }

  void send(String text) {
    channel.writeAndFlush(
        new TextWebSocketFrame(ByteBufUtil.writeUtf8(channel.alloc(), text)),
        channel.voidPromise());
  }

  void close() {
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    upgrade.handshake(channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) throws IOException {
    switch (message) {
      case FullHttpResponse response -> {
        upgrade.finishHandshake(channel, response);
        opened.run();
      }
      case TextWebSocketFrame text ->
          received.accept(JSON.readTree(ByteBufUtil.getBytes(text.content())));
      case PingWebSocketFrame ping ->
          channel.writeAndFlush(
              new PongWebSocketFrame(ping.content().retain()), channel.voidPromise());
      case CloseWebSocketFrame _ -> close();
      default -> {}
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }
}
