package dev.tern.server.sight;

import com.sun.management.OperatingSystemMXBean;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.util.Arrays;

/**
 * What a node stores, and how much room it has for other regions' standbys.
 *
 * @param declines whether its configuration declines standbys
 * @param stores whether it is a store node
 * @param guestBytes the part of {@code storedBytes} that is other regions'
 * @param spareMemoryBytes its machine's or container's, less its heap and its own store's
 * @param guestMemoryBytes what each guest store may take
 */
record NodeRoom(
    String name,
    boolean declines,
    boolean stores,
    boolean inDatabase,
    long storedBytes,
    long guestBytes,
    long freeDiskBytes,
    long spareMemoryBytes,
    long guestMemoryBytes) {

  /** It reads the disk, so no loop may call it. */
  static NodeRoom measure(NodeConfig config) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long guestBytes = bytesIn(GuestRoom.folderIn(config.dataDir()).toFile());
    return new NodeRoom(
        config.name(),
        config.standby().declined(),
        config.is(NodeConfig.Role.STORE),
        config.store().postgresUrl() != null,
        Math.max(guestBytes, bytesIn(config.dataDir().toFile())),
        guestBytes,
        DurableFolders.usableBytes(config.dataDir()),
        memoryBytes - Runtime.getRuntime().maxMemory() - config.store().memoryBytes(),
        config.store().guestMemoryBytes());
  }

  /** What its own region's replicas take on its disk. */
  long ownBytes() {
    return GuestRoom.usedBytes(storedBytes - guestBytes);
  }

  /** What its disk has for guests, the present ones included. */
  long roomBytes() {
    long reserveBytes = GuestRoom.reserveBytes(storedBytes - guestBytes);
    return Math.max(0, freeDiskBytes + GuestRoom.usedBytes(guestBytes) - reserveBytes);
  }

  /** Unlike a walk, this bears files that the store deletes meanwhile. */
  static long bytesIn(File file) {
    return file.listFiles() instanceof File[] files
        ? Arrays.stream(files).mapToLong(NodeRoom::bytesIn).sum()
        : file.length();
  }
}
