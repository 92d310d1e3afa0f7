package dev.tern.bench.control;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.bench.workload.LogNormal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** Writes all that has arrived, syncs it, and acknowledges it. One sync runs at a time. */
public final class ControlReplica implements AutoCloseable {
  /** Written once beforehand and then in a ring, so that a sync need not grow the file. */
  private static final int FILE_BYTES = 1 << 20;

  private static final int MOST_A_SYNC = 1000;

  private final ControlPort port;
  private final FileChannel file;
  private final LogNormal addedSyncMs;
  private final SplittableRandom random = new SplittableRandom();

  public ControlReplica(InetSocketAddress address, Path path, LogNormal addedSyncMs)
      throws IOException {
    this.addedSyncMs = addedSyncMs;
    this.port = new ControlPort(address);
    this.file = FileChannel.open(path, CREATE, WRITE, DELETE_ON_CLOSE);
    for (int at = 0; at < FILE_BYTES; at += 4096) {
      file.write(ByteBuffer.allocate(4096), at);
    }
    file.force(true);
    port.serve("control-replica", this::write);
  }

  public InetSocketAddress address() throws IOException {
    return port.address();
  }

  private void write(SocketAddress leader, int first) throws IOException {
    List<Integer> writes = new ArrayList<>(List.of(first));
    port.drain(writes, MOST_A_SYNC);
    for (int write : writes) {
      long at = Math.floorMod((long) write * ControlPort.BYTES, FILE_BYTES);
      file.write(ControlPort.message(write), at);
    }
    LockSupport.parkNanos((long) (addedSyncMs.draw(random) * 1e6));
    file.force(false);
    for (int write : writes) {
      port.send(write, leader);
    }
  }

  @Override
  public void close() throws IOException {
    port.close();
    file.close();
  }
}
