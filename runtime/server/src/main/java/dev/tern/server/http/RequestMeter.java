package dev.tern.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Weighs all that a connection has brought since its latest request began, before it is parsed. A
 * body that is dropped costs as much to read as one that is kept, and so does its framing.
 */
final class RequestMeter extends ChannelInboundHandlerAdapter {
  /** What a request may weigh that nobody pays for. */
  static final int UNPAID_BYTES = 64 << 10;

  /** Room for the largest body, in chunks of any sensible size. */
  static final int PAID_BYTES = OpenRequest.LARGEST_BODY_BYTES / 2 * 3;

  private static final int PIECE_BYTES = 32;

  private final boolean limited;
  private final Runnable tooHeavy;
  private int mostBytes = PAID_BYTES;
  private long bytes;
  private boolean dropping;
  private boolean overrun;

  /**
   * {@code tooHeavy} hears of the first request that weighs more than it may, if any is limited.
   */
  RequestMeter(boolean limited, Runnable tooHeavy) {
    this.limited = limited;
    this.tooHeavy = tooHeavy;
  }

  void begin(int mayWeighBytes) {
    mostBytes = mayWeighBytes;
    bytes = 0;
  }

  /** Adds what it costs to handle one piece of a body, however small. */
  void notePiece() {
    bytes += PIECE_BYTES;
  }

  long bytes() {
    return bytes;
  }

  /** Whether a request has been too heavy, so that the socket must not be read again. */
  boolean overrun() {
    return overrun;
  }

  /** Drops what has been read already, which pausing the socket does not stop. */
  void dropAll() {
    dropping = true;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf read = (ByteBuf) message;
    bytes += read.readableBytes();
    if (limited && !overrun && bytes > mostBytes) {
      overrun = true;
      tooHeavy.run();
    }
    if (dropping || overrun) {
      read.release();
    } else {
      context.fireChannelRead(read);
    }
  }
}
