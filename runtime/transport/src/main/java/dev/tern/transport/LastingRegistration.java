package dev.tern.transport;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket known to epoll while it waits for nothing, as it does once its peer has shut its
 * sending side. Netty 4.2.21 takes such a socket out, and cannot put it back to wait for room to
 * write.
 */
record LastingRegistration(IoRegistration inner) implements IoRegistration {
  @Override
  public long submit(IoOps ops) {
    // Triggered by edges, or epoll would report a reset again at every turn.
    return inner.submit(EpollIoOps.NONE.equals(ops) ? EpollIoOps.EPOLLET : ops);
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <T> T attachment() {
    return inner.attachment();
  }

  @Override
  public boolean isValid() {
    return inner.isValid();
  }

  @Override
  public boolean cancel() {
    return inner.cancel();
  }
}
