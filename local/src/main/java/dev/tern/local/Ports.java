package dev.tern.local;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Which ports a cluster uses. Each block of 100 serves 48 nodes: HTTP from its start, Tern's own
 * protocols from its middle. The two ports between them in the first block are the link emulator's.
 */
record Ports(int base) {
  private static final Queue<DatagramSocket> RESERVED = new ConcurrentLinkedQueue<>();
  static final String HOST = "127.0.0.1";

  private static final int BLOCK = 100;
  private static final int NODES_IN_BLOCK = 48;
  private static final int FIRST_FREE_BLOCK = 200;
  private static final int FIRST_EPHEMERAL_BLOCK = 327;

  int httpOf(int ordinal) {
    return base + ordinal / NODES_IN_BLOCK * BLOCK + ordinal % NODES_IN_BLOCK;
  }

  int ternOf(int ordinal) {
    return httpOf(ordinal) + BLOCK / 2;
  }

  int emulatorControl() {
    return base + NODES_IN_BLOCK;
  }

  int emulatorProxy() {
    return base + NODES_IN_BLOCK + 1;
  }

  static URI http(int port) {
    return URI.create("http://" + HOST + ":" + port);
  }

  static void requireFree(int port, String user) {
    if (!isFree(port)) {
      throw new LocalClusterException(
          "Port %d, which %s needs, is in use. Stop what listens there, or start a new cluster with another --base-port."
              .formatted(port, user));
    }
  }

  static int freeBlock() {
    return ThreadLocalRandom.current()
        .ints(100, FIRST_FREE_BLOCK, FIRST_EPHEMERAL_BLOCK)
        .map(block -> block * BLOCK)
        .filter(first -> IntStream.range(first, first + BLOCK).allMatch(Ports::isFree))
        .filter(Ports::reserve)
        .findFirst()
        .orElseThrow(
            () ->
                new LocalClusterException(
                    "Found no 100 free ports in a row. Stop some servers first."));
  }

  /**
   * A cluster's ports look free while it is down. So the block's first UDP port, which nothing else
   * uses, is held until this process ends, to warn off others that are choosing.
   */
  private static boolean reserve(int first) {
    try {
      return RESERVED.add(new DatagramSocket(new InetSocketAddress(HOST, first)));
    } catch (IOException taken) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(HOST, port));
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
