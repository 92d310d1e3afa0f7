package dev.tern.server.config;

import dev.tern.transport.OpenFiles;

/** The default of {@code network.max_sockets}: what the heap and the limit on open files allow. */
final class SocketLimit {
  /** A socket's objects, and the one read that it can hold without being counted. */
  private static final int SOCKET_BYTES = 16 << 10;

  /** TLS adds its session, and up to a record. */
  private static final int SECURED_SOCKET_BYTES = 32 << 10;

  private static final int LEAST = 256;
  private static final int MOST = 1_000_000;

  private SocketLimit() {}

  static int here(boolean secured) {
    return of(Runtime.getRuntime().maxMemory(), OpenFiles.HERE, secured);
  }

  /** Sockets get a quarter of the heap at worst. */
  static int of(long heapBytes, OpenFiles files, boolean secured) {
    long byHeap = heapBytes / 4 / (secured ? SECURED_SOCKET_BYTES : SOCKET_BYTES);
    return Math.clamp(Math.min(byHeap, files.sockets()), LEAST, MOST);
  }
}
