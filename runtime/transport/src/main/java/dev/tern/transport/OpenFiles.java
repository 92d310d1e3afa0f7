package dev.tern.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How many connections of each kind the process's limit on open files has room for. Together they
 * leave the store its part, whatever strangers do.
 *
 * @param waiting those that are past their address's rate, and wait for their turn
 */
public record OpenFiles(long sockets, int http, int ternPort, int waiting) {
  public static final OpenFiles HERE = within(limit());

  private static final int MOST_HTTP = 8192;
  private static final int MOST_AT_TERN_PORT = 16_384;
  private static final int MOST_WAITING = 2048;

  /** For the store's files, and the connections that the node makes itself. */
  private static final int MOST_RESERVED = 4096;

  /** All but WebSockets fit in this many. */
  private static final int OTHER_FILES = 32_768;

  /** What WebSockets must leave to HTTP and the node's own port, however many are wanted. */
  private static final int LEAST_SPARE = 1900;

  private static final int SOCKETS_WITH_FEW_FILES = 8192;

  public static OpenFiles within(long files) {
    return within(files, 0);
  }

  /** The same, where so many WebSockets are wanted. More than usual leave the others less. */
  public static OpenFiles within(long files, long wantedSockets) {
    long usual = Math.max(files - OTHER_FILES, Math.min(files / 2, SOCKETS_WITH_FEW_FILES));
    long unreserved = files - Math.min(files / 4, MOST_RESERVED);
    long sockets = Math.max(usual, Math.min(wantedSockets, unreserved - LEAST_SPARE));
    int spare = (int) (unreserved - sockets);
    int http = Math.min(spare / 9 * 5, MOST_HTTP);
    int waiting = Math.min(spare / 9, MOST_WAITING);
    return new OpenFiles(
        sockets, http, Math.min(spare - http - waiting, MOST_AT_TERN_PORT), waiting);
  }

  /** This process's files, where so many WebSockets are wanted. */
  public static OpenFiles hereWith(long wantedSockets) {
    return within(limit(), wantedSockets);
  }

  /** A limit that has room for so many WebSockets. */
  public static long neededFor(int sockets) {
    return (long) sockets + OTHER_FILES;
  }

  /** How many files this process may have open. */
  public static long limit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
