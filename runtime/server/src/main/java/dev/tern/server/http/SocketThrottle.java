package dev.tern.server.http;

import dev.tern.api.Identity;
import dev.tern.core.call.ClientUpkeep;
import dev.tern.transport.ClientThrottle;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a WebSocket is read. It charges for every frame, pings and fragments too, before
 * anything parses it. Only the pongs to the pings of {@link SocketPulse} are free.
 */
final class SocketThrottle extends ChannelInboundHandlerAdapter {
  /**
   * A client that is behind is still read, for its pongs show life, until it has asked for this.
   */
  private static final int MOST_UNREAD_ANSWER_BYTES = 256 << 10;

  private final Channel channel;
  private final @Nullable ClientThrottle throttle;
  private final Runnable pace = this::pace;
  private @Nullable Identity caller;
  private Runnable findCaller = () -> {};
  private long freePongs;

  /** The least by which it has been found behind since it last caught up. */
  private long leastBehindBytes = Long.MAX_VALUE;

  private boolean askedTooMuch;

  /** With no throttle, only a client that does not read is paused. */
  SocketThrottle(Channel channel, @Nullable ClientThrottle throttle) {
    this.channel = channel;
    this.throttle = throttle;
  }

  /** Sets what is asked before a frame is charged to a stranger, and may {@link #identify} it. */
  void onStranger(Runnable find) {
    findCaller = find;
  }

  void identify(Identity known) {
    caller = known;
  }

  /** Whether the node itself has stopped reading, because the client is past its rate. */
  boolean holdsBack() {
    return throttle != null && throttle.paused();
  }

  void expectPong() {
    freePongs++;
  }

  /** Says that the frame just read was one that a client sends by itself on a new socket. */
  void refundResumption(int bytes) {
    if (throttle != null && caller != null) {
      throttle.refundUpkeep(caller, ClientUpkeep.QUESTIONS, bytes);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (caller == null) {
      findCaller.run();
    }
    if (throttle != null && message instanceof WebSocketFrame frame && !admits(throttle, frame)) {
      frame.release();
      channel.close();
    } else {
      context.fireChannelRead(message);
      if (!(message instanceof PongWebSocketFrame) && !channel.isWritable()) {
        long behindBytes = channel.bytesBeforeWritable();
        leastBehindBytes = Math.min(leastBehindBytes, behindBytes);
        askedTooMuch = behindBytes - leastBehindBytes > MOST_UNREAD_ANSWER_BYTES;
        pace();
      }
    }
  }

  private boolean admits(ClientThrottle by, WebSocketFrame frame) {
    int bytes = frame.content().readableBytes();
    if (frame instanceof PongWebSocketFrame && bytes <= 1 && freePongs > 0) {
      freePongs--;
      return true;
    }
    return caller == null ? by.admitsStranger(true, bytes) : by.spend(caller, 1, bytes, pace);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    pace();
    context.fireChannelWritabilityChanged();
  }

  private void pace() {
    if (channel.isWritable()) {
      askedTooMuch = false;
      leastBehindBytes = Long.MAX_VALUE;
    }
    channel.config().setAutoRead(!askedTooMuch && !holdsBack());
  }
}
