package dev.tern.server.config;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The default of {@code network.max_sockets}: what the heap and the limit on open files allow. */
final class SocketLimit {
  /** A socket's objects, and the one read that it can hold without being counted. */
  private static final int SOCKET_BYTES = 16 << 10;

  /** TLS adds its session, and up to a record. */
  private static final int SECURED_SOCKET_BYTES = 32 << 10;

  /** Left for Tern's port, plain HTTP and the store, if the limit is high enough. */
  private static final int OTHER_FILES = 32_768;

  private static final int WITH_FEW_FILES = 8192;
  private static final int LEAST = 256;
  private static final int MOST = 1_000_000;

  private SocketLimit() {}

  static int here(boolean secured) {
    long files =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : -1;
    return of(Runtime.getRuntime().maxMemory(), files < 0 ? Long.MAX_VALUE : files, secured);
  }

  /** Sockets get a quarter of the heap at worst. */
  static int of(long heapBytes, long openFiles, boolean secured) {
    long byHeap = heapBytes / 4 / (secured ? SECURED_SOCKET_BYTES : SOCKET_BYTES);
    long byFiles = Math.max(openFiles - OTHER_FILES, Math.min(openFiles / 2, WITH_FEW_FILES));
    return Math.clamp(Math.min(byHeap, byFiles), LEAST, MOST);
  }
}
