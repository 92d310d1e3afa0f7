package dev.tern.store.raft;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Ports that stay free while their node is down: they are below those that the system hands out,
 * and each of the JVMs that run tests side by side has its own.
 */
public final class Ports {
  private static final int RANGE = 400;
  private static final int FIRST = 24_000 + Integer.getInteger("tern.fork", 0) % 16 * RANGE;
  private static final AtomicInteger NEXT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(RANGE));

  private Ports() {}

  public static int free() {
    IOException last = null;
    for (int attempt = 0; attempt < RANGE; attempt++) {
      int port = FIRST + NEXT.getAndIncrement() % RANGE;
      try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return probe.getLocalPort();
      } catch (IOException e) {
        last = e;
      }
    }
    throw new AssertionError("no port is free", last);
  }
}
