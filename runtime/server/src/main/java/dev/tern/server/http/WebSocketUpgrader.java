package dev.tern.server.http;

import dev.tern.core.access.VerifiedToken;
import dev.tern.server.security.NodeAuthentication;
import dev.tern.transport.ClientThrottle;
import dev.tern.transport.ConnectionLimiter;
import dev.tern.transport.HandshakePacer;
import dev.tern.transport.SlowClientBuffers;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns connections into WebSockets on one loop, and holds what those share. */
record WebSocketUpgrader(
    Gateway gateway,
    LoadShedder punctuality,
    ActorRoutes actors,
    NodeAuthentication doorman,
    HttpMemoryBudget budget,
    Fanout fanout,
    ConnectionLimiter crowd,
    OpenSockets open,
    BeatRounds beats,
    HandshakePacer handshakes) {
  static final String PATH = "/v1/socket";

  static final Response NO_KNOCK =
      BadRequest.malformed("this path takes a WebSocket, version 13")
          .response()
          .with(Map.of("Sec-WebSocket-Version", "13"));

  /** A message is read whole before its sender is known, so this is what a stranger can hold. */
  private static final int LARGEST_MESSAGE_BYTES = 64 << 10;

  static boolean isKnock(HttpRequest request) {
    HttpHeaders headers = request.headers();
    return (request.uri().equals(PATH) || request.uri().startsWith(PATH + "?"))
        && request.method().equals(HttpMethod.GET)
        && headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
        && headers.contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
        && headers.contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)
        && headers.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY);
  }

  /**
   * Answers the knock. From here on the channel carries frames.
   *
   * @param admits hears whose the socket is, and says whether the node has room for it
   */
  void upgrade(
      Channel channel,
      HttpRequest knock,
      SlowClientBuffers.Share share,
      @Nullable ClientThrottle throttle,
      Predicate<VerifiedToken> admits) {
    var whole =
        new DefaultFullHttpRequest(
            knock.protocolVersion(),
            knock.method(),
            knock.uri(),
            Unpooled.EMPTY_BUFFER,
            knock.headers(),
            EmptyHttpHeaders.INSTANCE);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    gateway.endpoint().paceHangUp(channel);
    new WebSocketServerHandshaker13(PATH, null, false, LARGEST_MESSAGE_BYTES)
        .handshake(channel, whole);
    SocketThrottle reads = new SocketThrottle(channel, throttle);
    UnparsedBytes unparsed = new UnparsedBytes(share);
    channel
        .pipeline()
        .addFirst(unparsed)
        .addLast(
            reads,
            new WebSocketFrameAggregator(LARGEST_MESSAGE_BYTES),
            new SocketConnection(channel, this, share, unparsed, reads, admits));
  }
}
