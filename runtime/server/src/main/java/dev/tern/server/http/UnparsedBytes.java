package dev.tern.server.http;

import dev.tern.transport.SlowClientBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;

/**
 * Counts what a WebSocket has read of a message that is not whole yet, so that the loop's hoard
 * bounds it. It misses at most the TLS record in which the last message ended.
 */
final class UnparsedBytes extends ChannelInboundHandlerAdapter {
  /** The header of a ping or a pong, with its mask. */
  private static final int CONTROL_HEADER_BYTES = 6;

  /** What headers and TLS add to a message. So little may stay uncounted. */
  private static final int WRAPPING_BYTES = 256;

  private final SlowClientBuffers.Share share;
  private long count;
  private int lastReadBytes;

  UnparsedBytes(SlowClientBuffers.Share share) {
    this.share = share;
  }

  long count() {
    return count;
  }

  /** A ping may come between the fragments of a message, so it frees only its own bytes. */
  void parsed(WebSocketFrame frame) {
    count = Math.max(0, count - CONTROL_HEADER_BYTES - frame.content().readableBytes());
    if (frame instanceof TextWebSocketFrame) {
      count = count <= WRAPPING_BYTES ? 0 : Math.min(count, lastReadBytes);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    lastReadBytes = message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
    count += lastReadBytes;
    context.fireChannelRead(message);
    if (count > 0) {
      share.grew();
    }
  }
}
