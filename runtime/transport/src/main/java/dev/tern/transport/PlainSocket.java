package dev.tern.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the socket of a channel whose pipeline does nothing to the bytes. A loop that
 * has slept finds Netty's code cold, and spends a third as long there as in the kernel. Whatever is
 * not an everyday read or write is left to Netty. Use it only on its loop.
 */
final class PlainSocket {
  /** What one loop copies through. It holds nothing between two calls. */
  static final class Passage {
    private final ByteBuffer bytes = ByteBuffer.allocateDirect(FrameWriter.FULL_FRAME_BYTES);
    private final long address = Buffer.memoryAddress(bytes);
  }

  private final Channel channel;
  private final Socket socket;
  private final Passage passage;

  private PlainSocket(Channel channel, Socket socket, Passage passage) {
    this.channel = channel;
    this.socket = socket;
    this.passage = passage;
  }

  /** Null without epoll. */
  static @Nullable PlainSocket of(Channel channel, DozingPoller poller) {
    return channel instanceof UnixChannel unix && unix.fd() instanceof Socket socket
        ? new PlainSocket(channel, socket, poller.passage())
        : null;
  }

  /** Returns how many of the first bytes the socket has taken. The rest are for the channel. */
  int write(byte[] bytes, int length) {
    if (length > passage.bytes.capacity()
        || !socket.isOpen()
        || !(channel.unsafe().outboundBuffer() instanceof ChannelOutboundBuffer queued)
        || queued.totalPendingWriteBytes() > 0) {
      return 0;
    }
    passage.bytes.clear().put(0, bytes, 0, length);
    try {
      return socket.sendAddress(passage.address, 0, length);
    } catch (IOException _) {
      return 0; // The channel's own write fails too, and closes it.
    }
  }

  /**
   * What has come, until the next read or write of this loop. It is null if the channel must see to
   * it: the stream has ended, or reading is paused.
   */
  @Nullable ByteBuffer read() throws IOException {
    if (!socket.isOpen() || !channel.config().isAutoRead()) {
      return null;
    }
    int count = socket.recvAddress(passage.address, 0, Sockets.READ_BYTES);
    return count < 0 ? null : passage.bytes.limit(count).position(0);
  }
}
