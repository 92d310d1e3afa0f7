package dev.tern.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A channel as epoll sees it. If all that is new is bytes to read, a reader may go first. */
final class ReadShortcut implements EpollIoHandle {
  private final EpollIoHandle channel;

  /** Returns whether it has left nothing for the channel to do. */
  @Nullable BooleanSupplier reader;

  ReadShortcut(EpollIoHandle channel) {
    this.channel = channel;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    if (reader == null
        || !((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN)
        || !reader.getAsBoolean()) {
      channel.handle(registration, event);
    }
  }

  @Override
  public void registered() {
    channel.registered();
  }

  @Override
  public void unregistered() {
    channel.unregistered();
  }

  @Override
  public FileDescriptor fd() {
    return channel.fd();
  }

  @Override
  public void close() throws Exception {
    channel.close();
  }
}
