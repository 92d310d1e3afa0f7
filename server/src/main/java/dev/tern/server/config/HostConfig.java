package dev.tern.server.config;

import java.nio.file.Path;
import java.util.List;

/**
 * The {@code [host]} table.
 *
 * @param memoryBytes for the actors of all loops together, on the heap
 * @param apps jars or class folders with actors, besides the class path
 * @param lingerNanos the least time between two rounds of a loop's sending
 * @param runLimitMs for how long one run of an actor's code may compute or block
 */
public record HostConfig(
    int loops,
    long memoryBytes,
    List<Path> apps,
    long commitIntervalNanos,
    long lingerNanos,
    long leaseMs,
    long leaveS,
    long runLimitMs) {
  static HostConfig read(Settings settings, Path base) {
    // Half of the cores, up to a point: the store needs some, and fewer loops make fuller batches.
    int loops = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    int mostOfHeapMib = (int) Math.min((Runtime.getRuntime().maxMemory() >> 20) * 3 / 5, 1 << 24);
    return new HostConfig(
        settings.number("host.loops", loops, 1, 256),
        (long) settings.number("host.memory_mib", mostOfHeapMib, 16, 1 << 24) << 20,
        settings.list("host.apps", List.of(), path -> base.resolve(Values.text(path))),
        settings.number("host.commit_interval_us", 4000, 0, 1_000_000) * 1000L,
        settings.number("host.linger_us", 0, 0, 100_000) * 1000L,
        settings.number("host.lease_ms", 0, 0, 1000),
        settings.number("host.leave_s", 30, 1, 86_400),
        settings.number("host.run_limit_ms", 400, 10, 3_600_000));
  }
}
