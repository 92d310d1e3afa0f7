package dev.tern.bench.control;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.DatagramChannel;
import java.util.List;

/** Sends and receives numbered datagrams. Nothing is sent twice, so a lost write is a late one. */
final class ControlPort implements AutoCloseable {
  static final int BYTES = 256;

  /** What is done with each number that arrives. */
  interface Receiver {
    void receive(SocketAddress from, int write) throws IOException;
  }

  private final DatagramChannel channel;
  private final ByteBuffer received = ByteBuffer.allocateDirect(BYTES);

  ControlPort(InetSocketAddress address) throws IOException {
    channel = DatagramChannel.open().bind(address);
  }

  static ByteBuffer message(int write) {
    return ByteBuffer.allocate(BYTES).putInt(0, write);
  }

  InetSocketAddress address() throws IOException {
    return (InetSocketAddress) channel.getLocalAddress();
  }

  void send(int write, SocketAddress to) throws IOException {
    channel.send(message(write), to);
  }

  /** Receives on a thread of its own, until the port is closed. */
  void serve(String name, Receiver receiver) {
    Thread.ofPlatform().name(name).daemon().start(() -> receiveAll(receiver));
  }

  private void receiveAll(Receiver receiver) {
    while (channel.isOpen()) {
      try {
        SocketAddress from = channel.receive(received.clear());
        receiver.receive(from, received.getInt(0));
      } catch (ClosedChannelException _) {
        return;
      } catch (IOException e) {
        System.err.println("A write of the control was lost, and will count as late: " + e);
      }
    }
  }

  /** Adds what has arrived already. Only a receiver may call it. */
  void drain(List<Integer> writes, int most) throws IOException {
    channel.configureBlocking(false);
    try {
      while (writes.size() < most && channel.receive(received.clear()) != null) {
        writes.add(received.getInt(0));
      }
    } finally {
      channel.configureBlocking(true);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
