package dev.tern.server.config;

import dev.tern.core.cluster.MembershipSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * The {@code [host]} table.
 *
 * @param memoryBytes for the actors of all loops together, on the heap
 * @param apps jars or class folders with actors, besides the class path
 * @param lingerNanos the least time between two rounds of a loop's sending
 * @param silenceMs after which a node is replaced
 * @param runLimitMs for how long one run of an actor's code may compute or block
 * @param deploy what the operator says of the build
 */
public record HostConfig(
    int loops,
    long memoryBytes,
    List<Path> apps,
    long commitIntervalNanos,
    long longIntervalNanos,
    long lingerNanos,
    long leaseMs,
    int silenceMs,
    long leaveS,
    long runLimitMs,
    Deploy deploy) {
  /**
   * What a node cannot always find out about a new build.
   *
   * @param countedDrops the dropped names that no actor holds
   * @param typesUnchanged whether it is the last build's source, compiled again
   */
  public record Deploy(Set<String> countedDrops, boolean typesUnchanged) {
    public static final Deploy NONE = new Deploy(Set.of(), false);
  }

  /** For the node's classes, its replicas' logs and its connections. */
  private static final int NODE_MIB = 64;

  /** For each loop's messages on their way. */
  private static final int LOOP_MIB = 32;

  /**
   * The guard's reserve and HTTP's requests take a sixteenth of the heap each, and a leader's
   * entries that twice. All three stop growing at about this sum.
   */
  private static final long MOST_BUFFER_BYTES = 448 << 20;

  private static final long LEAST_WORK_BYTES = 16 << 20;

  private static final int LEAST_MEMORY_MIB = 16;
  private static final int INTERVAL_US = 4000;

  static HostConfig read(SettingsReader settings, Path base) {
    // Half of the cores, up to a point: the store needs some, and fewer loops make fuller batches.
    int byCores = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    long heapMib = Runtime.getRuntime().maxMemory() >> 20;
    int loops = settings.number("host.loops", loopsThatFit(byCores, heapMib), 1, 256);
    long fittingMib = Math.min(heapMib * 3 / 5, heapMib - besideMib(loops));
    int memoryMib = Math.clamp(fittingMib, LEAST_MEMORY_MIB, 1 << 24);
    int intervalUs = settings.number("host.commit_interval_us", INTERVAL_US, 0, 1_000_000);
    int usualLongUs = intervalUs == INTERVAL_US ? 2 * intervalUs : intervalUs;
    return new HostConfig(
        loops,
        (long) settings.number("host.memory_mib", memoryMib, LEAST_MEMORY_MIB, 1 << 24) << 20,
        settings.list("host.apps", List.of(), path -> base.resolve(ValueParsers.text(path))),
        intervalUs * 1000L,
        settings.number("host.long_commit_interval_us", usualLongUs, intervalUs, 1_000_000) * 1000L,
        // Packs more messages into a write: in an echo at 130,000 a second, 1 ms cut their CPU from
        // about 3 µs each to 0.67. The gain of a whole node was not measured. Off, since it added
        // 0.5 ms to the median round trip. Turn it on if sending takes much of a busy node's CPU.
        // See journal/transport.md.
        settings.number("host.linger_us", 0, 0, 100_000) * 1000L,
        // Lets reads skip the fence check: 500 ms cut the median call from 6.6 to 2.7 ms, and saved
        // no CPU. Off, since every failover and move waits a term, and a machine that is suspended
        // with its clock can serve a stale read. Turn it on only for mostly-read work on slow disks
        // (not measured), on machines that are never suspended. See journal/reads.md.
        settings.number("host.lease_ms", 0, 0, 1000),
        // At 250 a frozen node's shards are served again after 0.35 s, and not 0.9. It is not the
        // default, since any pause that long then makes the node's actors cold. Shorten it on
        // dedicated machines. See journal/commit-hops.md.
        settings.number(
            "host.silence_ms",
            MembershipSettings.USUAL_SILENCE_MS,
            MembershipSettings.LEAST_SILENCE_MS,
            MembershipSettings.USUAL_SILENCE_MS),
        settings.number("host.leave_s", 30, 1, 86_400),
        settings.number("host.run_limit_ms", 400, 10, 3_600_000),
        new Deploy(
            Set.copyOf(settings.list("host.counted_drops", List.of(), ValueParsers::text)),
            settings.flag("host.types_unchanged")));
  }

  public HostConfig withMemoryBytes(long bytes) {
    return new HostConfig(
        loops,
        bytes,
        apps,
        commitIntervalNanos,
        longIntervalNanos,
        lingerNanos,
        leaseMs,
        silenceMs,
        leaveS,
        runLimitMs,
        deploy);
  }

  /**
   * What all loops together may hold for work in hand. On a small heap that is less than {@link
   * #memoryBytes}: work comes with garbage, which idle actors do not, and with full buffers.
   */
  public long workBytes(long heapBytes) {
    long forCollectorBytes = heapBytes / 4;
    long forBuffersBytes = Math.min(heapBytes / 4, MOST_BUFFER_BYTES);
    long leftBytes = heapBytes - forCollectorBytes - forBuffersBytes - ((long) NODE_MIB << 20);
    long wantedBytes = Math.max(memoryBytes, ((long) loops * LOOP_MIB) << 20);
    return Math.max(Math.min(wantedBytes, leftBytes), (long) loops * LEAST_WORK_BYTES);
  }

  /** As many of those wanted as the heap has room for, and at least one. */
  public static int loopsThatFit(int wanted, long heapMib) {
    return Math.clamp((heapMib - NODE_MIB - LEAST_MEMORY_MIB) / LOOP_MIB, 1, wanted);
  }

  /** Refuses a heap that the budgets would overrun before they refused anything. */
  public void requireFit(long heapBytes) {
    long neededMib = (memoryBytes >> 20) + besideMib(loops);
    if (neededMib > heapBytes >> 20) {
      throw new BadConfig(
          "a heap of %d MiB is too small for host.memory_mib = %d and host.loops = %d; give it at least %d MiB, or lower those"
              .formatted(heapBytes >> 20, memoryBytes >> 20, loops, neededMib));
    }
  }

  private static long besideMib(int loops) {
    return NODE_MIB + (long) LOOP_MIB * loops;
  }
}
