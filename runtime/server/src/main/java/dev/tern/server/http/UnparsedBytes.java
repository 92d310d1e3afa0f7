package dev.tern.server.http;

import dev.tern.transport.SlowClientBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;

/**
 * Counts what a WebSocket has read of a message that is not whole yet, so that the loop's hoard
 * bounds it. It misses at most the rest of the read in which the last message ended.
 */
final class UnparsedBytes extends ChannelInboundHandlerAdapter {
  /** The header of a ping or a pong, with its mask. */
  private static final int CONTROL_HEADER_BYTES = 6;

  private final SlowClientBuffers.Share share;
  private long count;

  UnparsedBytes(SlowClientBuffers.Share share) {
    this.share = share;
  }

  long count() {
    return count;
  }

  /** A ping may come between the fragments of a message, so it frees only its own bytes. */
  void parsed(WebSocketFrame frame) {
    count =
        frame instanceof TextWebSocketFrame
            ? 0
            : Math.max(0, count - CONTROL_HEADER_BYTES - frame.content().readableBytes());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    count += message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
    context.fireChannelRead(message);
    if (count > 0) {
      share.grew();
    }
  }
}
