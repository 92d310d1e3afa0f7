package dev.tern.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Starts TLS once the first record of a handshake has come whole, and has had its turn. Anyone else
 * is told in plain text what is wrong, and what they sent, which may hold a token, is neither
 * parsed nor logged.
 *
 * <p>A dial that says it is a node's does not wait for the clients. That proves nothing, and a liar
 * gains only a place among the nodes' handshakes, at his address's rate.
 */
final class TlsGate extends ByteToMessageDecoder {
  private static final byte HANDSHAKE_RECORD = 22;
  private static final int HEADER_BYTES = 5;

  /** Twice the largest record. Nothing but its hello may come before a client has an answer. */
  private static final int MOST_WAITING_BYTES = 32 << 10;

  private static final byte[] NODE_MARK = Tls.NODE_PROTOCOL.getBytes(StandardCharsets.US_ASCII);

  private final Tls tls;
  private final byte[] refusal;
  private final HandshakePacer pacer;
  private boolean refused;
  private boolean waiting;

  TlsGate(Tls tls, byte[] refusal, HandshakePacer pacer) {
    this.tls = tls;
    this.refusal = refusal;
    this.pacer = pacer;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf stream, List<Object> unused) {
    if (refused || stream.getByte(stream.readerIndex()) != HANDSHAKE_RECORD) {
      refuse(context, stream);
    } else if (!waiting && hasWholeRecord(stream) && context.channel().isOpen()) {
      waiting = true;
      if (tls.takesNodes() && ByteBufUtil.indexOf(Unpooled.wrappedBuffer(NODE_MARK), stream) >= 0) {
        begin(context, HandshakeQueue.NODES);
      } else {
        HandshakeQueue queue = tls.takesNodes() ? HandshakeQueue.CLIENTS : HandshakeQueue.PLAYERS;
        pacer.submit(context.channel(), () -> begin(context, queue));
      }
    } else if (stream.readableBytes() > MOST_WAITING_BYTES) {
      context.close();
    }
  }

  private static boolean hasWholeRecord(ByteBuf stream) {
    return stream.readableBytes() >= HEADER_BYTES
        && stream.readableBytes() - HEADER_BYTES
            >= stream.getUnsignedShort(stream.readerIndex() + HEADER_BYTES - Short.BYTES);
  }

  private void begin(ChannelHandlerContext context, HandshakeQueue queue) {
    context.pipeline().replace(this, "tls", tls.accept(context.channel(), queue));
  }

  private void refuse(ChannelHandlerContext context, ByteBuf stream) {
    stream.skipBytes(stream.readableBytes());
    if (!refused) {
      refused = true;
      context
          .writeAndFlush(Unpooled.wrappedBuffer(refusal))
          .addListener(ChannelFutureListener.CLOSE);
    }
  }
}
