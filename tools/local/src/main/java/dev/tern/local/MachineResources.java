package dev.tern.local;

import com.sun.management.OperatingSystemMXBean;
import dev.tern.server.config.HostConfig;
import java.lang.management.ManagementFactory;

/** What this machine, or the container on it, has to share among nodes. */
public record MachineResources(int cores, long memoryMib) {
  public static MachineResources here() {
    return new MachineResources(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
            >> 20);
  }

  public int loopsForEachOf(int nodes, int heapMib) {
    return HostConfig.loopsThatFit(Math.clamp(cores / nodes / 2, 1, 4), heapMib);
  }

  /** A third of the memory, since a node takes about as much again outside its heap. */
  public int heapMibForEachOf(int nodes) {
    return Math.clamp(memoryMib / 3 / nodes, 192, 4096);
  }
}
