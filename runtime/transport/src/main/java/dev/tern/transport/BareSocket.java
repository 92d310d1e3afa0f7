package dev.tern.transport;

import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * Reads and writes a channel that was accepted and belongs to no loop yet, with no pipeline and
 * without ever waiting. The buffers must be direct.
 */
public final class BareSocket {
  private BareSocket() {}

  /** Adds to the buffer what has come, if anything has. */
  public static void read(Channel channel, ByteBuffer into) throws IOException {
    if (channel instanceof UnixChannel unix) {
      int bytes = unix.fd().read(into, into.position(), into.limit());
      into.position(into.position() + Math.max(0, bytes));
    } else {
      nio(channel).read(into);
    }
  }

  /** For a few bytes, which a new socket takes at once. */
  public static void write(Channel channel, ByteBuffer bytes) throws IOException {
    if (channel instanceof UnixChannel unix) {
      unix.fd().write(bytes, bytes.position(), bytes.limit());
    } else {
      nio(channel).write(bytes.duplicate());
    }
  }

  private static SocketChannel nio(Channel channel) {
    return (SocketChannel) ((AbstractNioChannel.NioUnsafe) channel.unsafe()).ch();
  }
}
