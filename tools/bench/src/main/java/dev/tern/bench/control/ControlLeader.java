package dev.tern.bench.control;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;

/** Passes each write to all replicas, and answers when most of them have synced it. */
public final class ControlLeader implements AutoCloseable {
  private static final int MOST_OPEN = 4096;

  private final ControlPort port;
  private final List<InetSocketAddress> replicas;
  private final Open[] open = new Open[MOST_OPEN];

  /** A write, and how many replicas have it. */
  private static final class Open {
    final int write;
    final SocketAddress client;
    int synced;

    Open(int write, SocketAddress client) {
      this.write = write;
      this.client = client;
    }
  }

  public ControlLeader(InetSocketAddress address, List<InetSocketAddress> replicas)
      throws IOException {
    this.replicas = replicas;
    this.port = new ControlPort(address);
    port.serve("control-leader", this::receive);
  }

  public InetSocketAddress address() throws IOException {
    return port.address();
  }

  private void receive(SocketAddress from, int write) throws IOException {
    int slot = Math.floorMod(write, MOST_OPEN);
    if (!replicas.contains(from)) {
      open[slot] = new Open(write, from);
      for (InetSocketAddress replica : replicas) {
        port.send(write, replica);
      }
    } else if (open[slot] instanceof Open it && it.write == write) {
      it.synced++;
      if (it.synced == replicas.size() / 2 + 1) {
        port.send(write, it.client);
      }
    }
  }

  @Override
  public void close() throws IOException {
    port.close();
  }
}
