package dev.tern.server.config;

import dev.tern.transport.OpenFiles;

/**
 * {@code network.max_sockets}, which by default is what the heap and the limit on open files allow.
 */
public final class SocketLimit {
  /**
   * Of the heap. A socket with two watches takes about a third of this, and as much again outside
   * the heap. journal/watch-leases.md has the measurements.
   */
  private static final int SOCKET_BYTES = 28 << 10;

  /** TLS adds its session, and up to a record that is not counted. */
  private static final int SECURED_SOCKET_BYTES = 36 << 10;

  private static final int LEAST = 256;
  private static final int MOST = 1_000_000;

  private SocketLimit() {}

  static int read(SettingsReader settings, OpenFiles files, boolean secured) {
    int usual = of(Runtime.getRuntime().maxMemory(), files, secured);
    return settings.number("network.max_sockets", usual, 1, 10_000_000);
  }

  /**
   * Refuses a setting by which sockets could take the files that the store needs. Only a node asks,
   * since a command that reads its file has a limit of its own.
   */
  public static void requireRoomFor(int sockets) {
    long most = Math.max(LEAST, OpenFiles.hereWith(sockets).sockets());
    if (sockets > most) {
      throw new BadConfig(
          ("network.max_sockets is %d, but the limit on open files has room for %d; lower it, or"
                  + " raise that limit (ulimit -n) to %d")
              .formatted(sockets, most, OpenFiles.neededFor(sockets)));
    }
  }

  static int of(long heapBytes, OpenFiles files, boolean secured) {
    long byHeap = heapBytes / (secured ? SECURED_SOCKET_BYTES : SOCKET_BYTES);
    return Math.clamp(Math.min(byHeap, files.sockets()), LEAST, MOST);
  }
}
