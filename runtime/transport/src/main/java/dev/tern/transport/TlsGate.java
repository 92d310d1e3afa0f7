package dev.tern.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Starts TLS if the first byte is that of a handshake. Anyone else is told in plain text what is
 * wrong, and what they sent, which may hold a token, is neither parsed nor logged.
 */
final class TlsGate extends ByteToMessageDecoder {
  private static final byte HANDSHAKE_RECORD = 22;

  private final Tls tls;
  private final byte[] refusal;
  private boolean refused;

  TlsGate(Tls tls, byte[] refusal) {
    this.tls = tls;
    this.refusal = refusal;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf stream, List<Object> unused) {
    if (!refused && stream.getByte(stream.readerIndex()) == HANDSHAKE_RECORD) {
      context.pipeline().replace(this, "tls", tls.accept(context.channel()));
      return;
    }
    stream.skipBytes(stream.readableBytes());
    if (!refused) {
      refused = true;
      context
          .writeAndFlush(Unpooled.wrappedBuffer(refusal))
          .addListener(ChannelFutureListener.CLOSE);
    }
  }
}
