package dev.tern.runner;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loopback ports that stay free while their node is down. They lie below those that the system
 * hands out, in blocks that no other test takes: whoever holds the first UDP port of a block of 100
 * owns the block. Local clusters and the tests in JavaScript keep the same rule.
 */
public final class FreePorts {
  private static final int BLOCK = 100;
  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 32_700;

  /** After so many, the ports are used again. */
  private static final int MAX_BLOCKS = 4;

  private static final List<DatagramSocket> BLOCKS = new ArrayList<>();
  private static int tried;

  private FreePorts() {}

  public static synchronized int next() {
    for (int attempt = 0; attempt < MAX_BLOCKS * BLOCK; attempt++) {
      int index = tried++ % (MAX_BLOCKS * BLOCK);
      if (index / BLOCK == BLOCKS.size()) {
        BLOCKS.add(reserveBlock());
      }
      int port = BLOCKS.get(index / BLOCK).getLocalPort() + index % BLOCK;
      if (isFree(port)) {
        return port;
      }
    }
    throw new IllegalStateException("every port that this JVM has reserved is in use");
  }

  private static DatagramSocket reserveBlock() {
    IOException last = null;
    for (int attempt = 0; attempt < 1000; attempt++) {
      int first = BLOCK * ThreadLocalRandom.current().nextInt(FIRST_PORT / BLOCK, END_PORT / BLOCK);
      try {
        return new DatagramSocket(first, InetAddress.getLoopbackAddress());
      } catch (IOException taken) {
        last = taken;
      }
    }
    throw new IllegalStateException("every block of ports is reserved", last);
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
