package dev.tern.server.guard;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import dev.tern.core.port.Loop;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Tells a host by how much the heap is too full. Only a collection of the whole heap shows that,
 * since any other leaves garbage, and a heap with room to spare has none.
 */
public final class HeapPressure {
  /** With more than this alive, one such collection follows another. */
  private static final long AMPLE_BYTES = Runtime.getRuntime().maxMemory() / 5 * 3;

  private static final int LOOK_EVERY_MS = 200;

  /** Those of G1, of the parallel collector and of the serial one. */
  private static final Set<String> NAMES =
      Set.of("G1 Old Generation", "PS MarkSweep", "MarkSweepCompact");

  private static final List<String> HEAP_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .toList();

  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
          .filter(it -> NAMES.contains(it.getName()))
          .toList();

  private long collections = collectors.isEmpty() ? 0 : collectors.getFirst().getCollectionCount();

  /** {@code tooFull} is given the bytes on the loop, for as long as that runs. */
  public void watch(Loop loop, LongConsumer tooFull) {
    loop.scheduleMs(LOOK_EVERY_MS, () -> watch(loop, tooFull));
    long bytes = takeExcessBytes();
    if (bytes > 0) {
      tooFull.accept(bytes);
    }
  }

  /** 0 unless there has been such a collection since this was last asked. */
  long takeExcessBytes() {
    for (GarbageCollectorMXBean collector : collectors) {
      long count = collector.getCollectionCount();
      if (count != collections && collector.getLastGcInfo() instanceof GcInfo last) {
        collections = count;
        Map<String, MemoryUsage> after = last.getMemoryUsageAfterGc();
        long liveBytes = HEAP_POOLS.stream().map(after::get).mapToLong(MemoryUsage::getUsed).sum();
        return Math.max(0, liveBytes - AMPLE_BYTES);
      }
    }
    return 0;
  }
}
