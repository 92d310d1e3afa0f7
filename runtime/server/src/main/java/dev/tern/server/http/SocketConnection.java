package dev.tern.server.http;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Utf8;
import dev.tern.core.access.VerifiedToken;
import dev.tern.transport.Endpoint;
import dev.tern.transport.SlowClientBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's WebSocket. First answers leave at once. Of each watch only the latest value is kept,
 * until the socket has its turn or an answer, and the client has read what went before.
 */
final class SocketConnection extends SimpleChannelInboundHandler<WebSocketFrame> {
  private static final Logger LOG = LoggerFactory.getLogger(SocketConnection.class);

  /** A socket is closed if so many looks in a row find nothing read from it or pushed to it. */
  private static final long IDLE_LOOKS = 60_000 / OpenSockets.LOOK_EVERY_MS + 1;

  private static final int PING_OF_ONE_BYTE = 0x8901;
  private static final int PING_BYTES = 3;
  private static final int UNACKNOWLEDGED_MS = 60_000;
  private static final byte[] HEARTBEAT =
      Response.json(200, json -> json.writeStringField("status", "ok")).body();

  /**
   * A stopping node waits so long for the client's own close. A call that crossed its close would
   * otherwise reset the connection, and could take the last answers with it.
   */
  private static final long CLOSE_WITHIN_MS = 500;

  private static final byte[] STOPPING =
      Response.json(
              200,
              json -> {
                json.writeStringField("status", "ok");
                json.writeBooleanField("stopping", true);
              })
          .body();

  /** For so long a stopping node serves a client that goes on calling. */
  private static final long SERVE_ON_MS = 2000;

  /** These are counted one by one, because a turn could bring more of them than memory holds. */
  private static final int LARGE_ANSWER_BYTES = 16 << 10;

  private final Channel channel;

  /** What is written here skips the handlers of frames. */
  private final ChannelHandlerContext wire;

  private final Endpoint loop;
  private final Fanout fanout;
  private final SlowClientBuffers.Share share;
  private final UnparsedBytes unparsed;
  private final SocketPulse pulse;
  private final SocketThrottle reads;

  private final SocketSession session;
  private final OpenSockets among;

  /** By the id of their watch. The arrays are shared with all the loop's other watchers. */
  private final SequencedMap<Long, byte[]> unpushed = new LinkedHashMap<>(2);

  private @Nullable Long heartbeatId;
  private byte[] heartbeatFrame = {};
  private int idleLooks;
  private boolean writtenSinceLook;

  private long heardInPeriod;
  private boolean flushDue;
  private boolean closing;

  SocketConnection(
      Channel channel,
      WebSocketUpgrader door,
      SlowClientBuffers.Share share,
      UnparsedBytes unparsed,
      SocketThrottle reads,
      Predicate<VerifiedToken> admits) {
    this.channel = channel;
    this.wire = channel.pipeline().context(WebSocketFrameEncoder.class);
    this.loop = door.gateway().endpoint();

    this.fanout = door.fanout();
    this.share = share;
    SocketToken token = new SocketToken(channel, loop, door.doorman());
    reads.onStranger(token::finishNow);
    this.pulse = new SocketPulse(channel, loop, door.beats(), this::writeSignals);
    pulse.excuseWhile(reads::holdsBack);
    this.reads = reads;
    this.session = new SocketSession(this, door, token, pulse, admits, reads);
    this.among = door.open();
    this.unparsed = unparsed;
    share.countInstead(() -> session.heldBytes() + unparsed.count());
  }

  /** Sends a JSON object, with the id added as its first field. */
  void send(long id, byte[] object) {
    if (session.lapsed()) {
      closeLapsed();
      return;
    }
    write(id, object);
    if (object.length < LARGE_ANSWER_BYTES) {
      flushSoon();
    } else {
      flush();
    }
  }

  /**
   * The same for a verdict. Thousands come of one save, so they leave in the sockets' turns, or
   * with the next answer.
   */
  void sendInTurn(long id, byte[] object) {
    if (object.length >= LARGE_ANSWER_BYTES || session.lapsed()) {
      send(id, object);
    } else {
      write(id, object);
      share.grew();
      fanout.enqueue(this);
    }
  }

  /** Pushes a watch's value when it can, unless a later one has come by then. */
  void offer(long id, byte[] object) {
    unpushed.put(id, object);
    if (channel.isWritable() && !flushDue) {
      fanout.enqueue(this);
    }
  }

  /** Forgets the value that a watch has yet to push. */
  void withdraw(long id) {
    unpushed.remove(id);
  }

  /** Takes this socket's turn. */
  void pushChanges() {
    if (!unpushed.isEmpty() && session.lapsed()) {
      closeLapsed();
      return;
    }
    while (!unpushed.isEmpty() && channel.isWritable()) {
      Map.Entry<Long, byte[]> next = unpushed.pollFirstEntry();
      write(next.getKey(), next.getValue());
      idleLooks = 0;
    }
    flush();
  }

  /** Spares the client its pings. It is then TCP that notices if the client has vanished. */
  void beatUnder(long id) {
    heartbeatId = id;
    ByteBuf frame = frameOf(id, HEARTBEAT);
    heartbeatFrame = ByteBufUtil.getBytes(frame);
    frame.release();
    if (channel instanceof EpollSocketChannel it) {
      it.config().setTcpUserTimeout(UNACKNOWLEDGED_MS);
    }
  }

  /** These are most of what an idle player costs, so they are one buffer, and ready-made. */
  private void writeSignals(boolean ping, byte number, boolean heartbeat) {
    if (closing) {
      return;
    }
    ByteBuf frames = wire.alloc().ioBuffer(PING_BYTES + heartbeatFrame.length);
    if (ping) {
      reads.expectPong();
      frames.writeShort(PING_OF_ONE_BYTE).writeByte(number);
    }
    if (heartbeat) {
      frames.writeBytes(heartbeatFrame);
      writtenSinceLook = true;
    }
    wire.write(frames, wire.voidPromise());
  }

  /** Gives a silent socket its heartbeat, or closes it in the end. */
  void look() {
    boolean silent = !writtenSinceLook;
    writtenSinceLook = false;
    if (session.lapsed()) {
      // Its watches keep its player present, even if they carry nothing.
      closeLapsed();
    } else if (heartbeatId == null && ++idleLooks >= IDLE_LOOKS) {
      channel.close();
    } else if (heartbeatId != null && silent) {
      send(heartbeatId, HEARTBEAT);
    }
  }

  /** Closes the socket because the node is stopping, once its calls have their first answers. */
  void goAway() {
    goAway("this node is stopping; connect to another");
  }

  /** The same because its region has left, where no node could go on with its watches. */
  void leaveWithRegion() {
    session.endWatches(new Answer.Refused(Answer.Cause.REGION_LEAVING, OperatorApi.REGION_LEFT));
    goAway(OperatorApi.REGION_LEFT);
  }

  private void goAway(String reason) {
    session.finish(() -> close(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE, reason));
    if (!closing) {
      loop.scheduleMs(SERVE_ON_MS, session::refuseMore);
      if (heartbeatId != null) {
        send(heartbeatId, STOPPING);
      }
    }
  }

  void closeAsFull() {
    close(WebSocketCloseStatus.TRY_AGAIN_LATER, "this node is full; connect to another");
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {

    among.add(this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (closing || !channel.isOpen()) {
      if (frame instanceof CloseWebSocketFrame) {
        channel.close();
      }
      return;
    }
    idleLooks = 0;
    heardInPeriod = loop.heardFromPlayer(heardInPeriod);
    unparsed.parsed(frame);
    pulse.heardFrame();
    switch (frame) {
      case WebSocketFrame _ when session.lapsed() -> closeLapsed();
      case TextWebSocketFrame _ -> {
        byte[] bytes = ByteBufUtil.getBytes(frame.content());
        if (Utf8.decode(bytes, 0, bytes.length) instanceof String text) {
          pulse.heardMessage();
          session.receive(text, bytes.length);
          share.grew();
        } else {
          close(WebSocketCloseStatus.INVALID_PAYLOAD_DATA, "text must be UTF-8");
        }
      }
      case PingWebSocketFrame _ -> {
        channel.write(new PongWebSocketFrame(frame.content().retain()), channel.voidPromise());
        flushSoon();
      }
      case PongWebSocketFrame _ -> pulse.heardPong(frame.content());
      case CloseWebSocketFrame _ -> {
        pulse.heardMessage();
        close(WebSocketCloseStatus.NORMAL_CLOSURE, "");
      }
      default -> close(WebSocketCloseStatus.INVALID_MESSAGE_TYPE, "send JSON, as text");
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable() && !unpushed.isEmpty()) {
      fanout.enqueue(this);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    session.end();

    among.remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof TooLongFrameException) {
      close(WebSocketCloseStatus.MESSAGE_TOO_BIG, "make larger calls over HTTP");
    } else if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.error("Dropping the WebSocket of {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }

  private void write(long id, byte[] object) {
    if (!closing && channel.isOpen()) {
      wire.write(frameOf(id, object), wire.voidPromise());
      writtenSinceLook = true;
      pulse.wroteMessage(object.length);
    }
  }

  private ByteBuf frameOf(long id, byte[] object) {
    byte[] start = ("{\"id\":" + id + ",").getBytes(StandardCharsets.US_ASCII);
    ByteBuf frame = textFrame(start.length + object.length - 1);
    return frame.writeBytes(start).writeBytes(object, 1, object.length - 1);
  }

  /** The header of a frame of RFC 6455, with room for its text. Netty's encoder would copy that. */
  private ByteBuf textFrame(int textBytes) {
    ByteBuf frame = wire.alloc().ioBuffer(textBytes + 10).writeByte(0x81);
    if (textBytes < 126) {
      return frame.writeByte(textBytes);
    }
    return textBytes <= 0xFFFF
        ? frame.writeByte(126).writeShort(textBytes)
        : frame.writeByte(127).writeLong(textBytes);
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      loop.execute(this::pushChanges);
    }
  }

  private void flush() {
    flushDue = false;
    wire.flush();
    share.grew();
  }

  /** A client comes back with a fresh token, as after any other break. */
  private void closeLapsed() {
    close(WebSocketCloseStatus.POLICY_VIOLATION, "the token has expired; connect with a new one");
  }

  private void close(WebSocketCloseStatus status, String reason) {
    if (!closing) {
      closing = true;
      session.end();
      channel
          .writeAndFlush(new CloseWebSocketFrame(status, reason))
          .addListener(
              status.equals(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE)
                  ? ChannelFutureListener.CLOSE_ON_FAILURE
                  : ChannelFutureListener.CLOSE);
      loop.scheduleMs(CLOSE_WITHIN_MS, channel::close);
    }
  }
}
