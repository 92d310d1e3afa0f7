package dev.tern.transport;

import dev.tern.core.port.Loop;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells a loop of players who have hung up a few at a time. Netty closes a socket as soon as it
 * sees that, whatever the pipeline says, and thousands of them would stop the loop. So this stands
 * between epoll and the channels. Without epoll it does nothing. Use it only on its loop.
 */
final class ClosePacer {
  /**
   * Twice the pace of handshakes, so that dead sockets leave before their successors need the room.
   */
  static final int MOST_A_ROUND = 4;

  private final PacedQueue queue;

  /** By file descriptor. A peer's hang-up is never held back, nor that of plain HTTP. */
  private final BitSet paced = new BitSet();

  ClosePacer(Loop loop) {
    this.queue = new PacedQueue(loop, MOST_A_ROUND);
  }

  void pace(Channel channel) {
    if (channel instanceof UnixChannel unix && channel.isOpen()) {
      paced.set(unix.fd().intValue());
    }
  }

  IoHandlerFactory around(IoHandlerFactory handlers) {
    return executor -> new Poller(handlers.newHandler(executor));
  }

  /** Netty's own, but for what it registers. */
  private final class Poller extends ForwardingPoller {
    Poller(IoHandler inner) {
      super(inner);
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
      return handle instanceof EpollIoHandle it
          ? new LastingRegistration(super.register(new Socket(it)))
          : super.register(handle);
    }
  }

  /** One channel, as epoll sees it. */
  private final class Socket implements EpollIoHandle {
    private final EpollIoHandle inner;
    private @Nullable Runnable held;

    Socket(EpollIoHandle inner) {
      this.inner = inner;
      paced.clear(fd().intValue());
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      if (held != null) {
        return;
      }
      if (!((EpollIoEvent) event).ops().contains(EpollIoOps.EPOLLRDHUP)
          || !paced.get(fd().intValue())) {
        inner.handle(registration, event);
        return;
      }
      held = () -> release(registration, event);
      queue.submit(held);
      if (held != null) {
        // Or epoll would report it again at every turn.
        registration.submit(EpollIoOps.EPOLLET);
      }
    }

    private void release(IoRegistration registration, IoEvent event) {
      held = null;
      inner.handle(registration, event);
    }

    @Override
    public void registered() {
      inner.registered();
    }

    @Override
    public void unregistered() {
      if (held != null) {
        queue.withdraw(held);
      }
      inner.unregistered();
    }

    @Override
    public FileDescriptor fd() {
      return inner.fd();
    }

    @Override
    public void close() throws Exception {
      inner.close();
    }
  }
}
