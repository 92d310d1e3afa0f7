package dev.tern.bench.sockets;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakerFactory;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One player's WebSocket. When it breaks, the player connects again and repeats the open call under
 * the same key. Use it only on its group's thread.
 */
final class PlayerSocket {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int RETRY_MS = 200;
  private static final int RECONNECT_MS = 1000;
  private static final int LARGEST_MESSAGE_BYTES = 64 << 10;

  private final PlayerGroup group;
  private final PlayerAccount account;
  private final Bootstrap dialer;
  private final InetSocketAddress node;
  private @Nullable Channel channel;
  private boolean greeted;
  private boolean leaving;
  private boolean calling;
  private boolean awaitingAnswer;
  private boolean failed;
  private long dueNanos;

  PlayerSocket(PlayerGroup group, PlayerAccount account, Bootstrap dialer, InetSocketAddress node) {
    this.group = group;
    this.account = account;
    this.dialer = dialer;
    this.node = node;
  }

  void connect() {
    ChannelFuture dialing =
        dialer
            .clone()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel opened) {
                    opened
                        .pipeline()
                        .addLast(new HttpClientCodec(), new HttpObjectAggregator(8192), new Wire());
                  }
                })
            .connect(node);
    channel = dialing.channel();
    dialing.addListener(
        _ -> {
          if (!dialing.isSuccess()) {
            group.couldNotConnect(dialing.cause());
            closed();
          }
        });
  }

  /** Drops the socket, whatever is open on it, and connects again at once. */
  void reconnect() {
    if (greeted && channel != null) {
      leaving = true;
      channel.close();
    }
  }

  boolean calling() {
    return calling;
  }

  void call(long due, boolean onlyRead) {
    if (onlyRead) {
      account.beginRead();
    } else {
      account.beginAny(group.random());
    }
    calling = true;
    failed = false;
    dueNanos = due;
    sendCall();
  }

  /** Keeps the node from closing the socket as idle. */
  void ping() {
    if (greeted && channel != null) {
      channel.writeAndFlush(new TextWebSocketFrame("{\"id\":0,\"op\":\"ping\"}"));
    }
  }

  private void sendCall() {
    if (calling && !awaitingAnswer && greeted && channel != null) {
      awaitingAnswer = true;
      channel.writeAndFlush(new TextWebSocketFrame(account.message()), channel.voidPromise());
    }
  }

  private void receive(JsonNode answer) {
    if (answer.path("id").asLong(-1) == 0) {
      if (!answer.path("status").asText().equals("ok") && channel != null) {
        channel.close();
      } else if (!greeted) {
        greeted = true;
        group.connected(1);
        sendCall();
      }
      return;
    }
    PlayerAccount.Reply reply = awaitingAnswer ? account.judge(answer) : PlayerAccount.Reply.WRONG;
    awaitingAnswer = false;
    if (reply == PlayerAccount.Reply.RETRY) {
      failed = true;
      group.loop().schedule(this::sendCall, RETRY_MS, TimeUnit.MILLISECONDS);
      return;
    }
    if (reply == PlayerAccount.Reply.WRONG) {
      group.wrong(account + " was told " + answer);
    }
    if (calling) {
      calling = false;
      group.ended(dueNanos, failed);
    }
  }

  private void closed() {
    if (greeted) {
      group.connected(-1);
      if (!leaving) {
        group.dropped();
      }
    }
    int waitMs = leaving ? 0 : RECONNECT_MS + group.random().nextInt(RECONNECT_MS);
    greeted = false;
    leaving = false;
    awaitingAnswer = false;
    if (!group.loop().isShuttingDown()) {
      group.loop().schedule(this::connect, waitMs, TimeUnit.MILLISECONDS);
    }
  }

  /** One connection, from the upgrade to its end. */
  private final class Wire extends SimpleChannelInboundHandler<Object> {
    private final WebSocketClientHandshaker upgrade =
        WebSocketClientHandshakerFactory.newHandshaker(
            URI.create("ws://" + node.getHostString() + ":" + node.getPort() + "/v1/socket"),
            WebSocketVersion.V13,
            null,
            false,
            EmptyHttpHeaders.INSTANCE,
            LARGEST_MESSAGE_BYTES,
            true,
            false,
            -1,
            false,
            false);

    @Override
    public void channelActive(ChannelHandlerContext context) {
      upgrade.handshake(context.channel());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) throws IOException {
      if (message instanceof FullHttpResponse response) {
        upgrade.finishHandshake(context.channel(), response);
        context.writeAndFlush(new TextWebSocketFrame("{\"id\":0,\"op\":\"hello\"}"));
      } else if (message instanceof TextWebSocketFrame text) {
        receive(JSON.readTree(ByteBufUtil.getBytes(text.content())));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closed();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      group.couldNotConnect(cause);
      context.close();
    }
  }
}
