package dev.tern.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** The kind of socket in use, and the one place where a new channel is set up. */
final class Sockets {
  /** With {@link #READS_PER_TURN}, caps one connection's share of a turn. */
  static final int READ_BYTES = SpareBuffer.BYTES;

  static final int READS_PER_TURN = 4;
  private static final int STRANGER_READ_BYTES = 2048;

  private final boolean epoll;
  private final WriteBufferWaterMark queueBound;

  Sockets(TransportSettings settings) {
    epoll = settings.preferEpoll() && Epoll.isAvailable();
    queueBound = new WriteBufferWaterMark(settings.queueBytes(), settings.queueBytes());
  }

  IoHandlerFactory ioHandlers() {
    return epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  Channel newChannel() {
    return meet(epoll ? new EpollSocketChannel() : new NioSocketChannel());
  }

  /** Call it before the first read, since a channel keeps the allocator that it had then. */
  static Channel meet(Channel channel) {
    channel.config().setRecvByteBufAllocator(new ReadBuffers().maxMessagesPerRead(READS_PER_TURN));
    return channel;
  }

  ServerChannel newServerChannel() {
    return epoll ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /** Drops what is unsent. It goes beneath TLS, whose goodbye would wait behind all that. */
  static void reset(Channel channel) {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.pipeline().firstContext().close();
    }
  }

  /** Readies a channel for its traffic. A stranger's is not, and so reads into small buffers. */
  void prepare(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setWriteBufferWaterMark(queueBound);
    channel.config().<ReadBuffers>getRecvByteBufAllocator().ofStranger = false;
  }

  private static final class ReadBuffers extends DefaultMaxMessagesRecvByteBufAllocator {
    boolean ofStranger = true;

    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return ofStranger ? STRANGER_READ_BYTES : READ_BYTES;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator pool) {
          return ofStranger
              ? pool.ioBuffer(STRANGER_READ_BYTES)
              : SpareBuffer.take(READ_BYTES, pool);
        }
      };
    }
  }
}
