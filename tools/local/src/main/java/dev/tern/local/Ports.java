package dev.tern.local;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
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
  private static final int LOWEST_PORT = 1100;
  static final int HIGHEST_BASE_PORT = 65_000;

  /** Below this lie the default ports of 'tern up', and of many other servers. */
  private static final int LOWEST_QUIET_PORT = 10_000;

  private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  /** Covers the defaults of Linux and of other systems, which have no such file. */
  private static final String USUAL_EPHEMERAL_RANGE = "32768 65535";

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
    return candidateBlocks(ephemeralRange()).stream()
        // In this order, or a probe could hold a port just as the block's owner binds it.
        .filter(Ports::reserve)
        .filter(first -> IntStream.range(first, first + BLOCK).allMatch(Ports::isFree))
        .findFirst()
        .orElseThrow(
            () ->
                new LocalClusterException(
                    "Found no 100 free ports in a row outside net.ipv4.ip_local_port_range. Stop some servers, or give --base-port."));
  }

  /**
   * The first port of each block that may be used, in random order but the quiet ones first. While
   * a node is down, any outgoing connection could be given a port of its that is ephemeral.
   */
  static List<Integer> candidateBlocks(String ephemeralRange) {
    int[] range =
        Pattern.compile("\\s+")
            .splitAsStream(ephemeralRange.strip())
            .mapToInt(Integer::parseInt)
            .toArray();
    List<Integer> blocks = new ArrayList<>();
    for (int first = LOWEST_PORT; first <= HIGHEST_BASE_PORT; first += BLOCK) {
      if (first + BLOCK <= range[0] || first > range[1]) {
        blocks.add(first);
      }
    }
    Collections.shuffle(blocks);
    blocks.sort(Comparator.comparing(first -> first < LOWEST_QUIET_PORT));
    return blocks;
  }

  private static String ephemeralRange() {
    try {
      return Files.readAllLines(EPHEMERAL_RANGE).getFirst();
    } catch (IOException notLinux) {
      return USUAL_EPHEMERAL_RANGE;
    }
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
