package dev.tern.server.guard;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import dev.tern.core.port.Loop;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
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

  private final Loop loop;
  private final GarbageCollectorMXBean collector;
  private final LongConsumer tooFull;
  private long collections;

  private HeapPressure(Loop loop, GarbageCollectorMXBean collector, LongConsumer tooFull) {
    this.loop = loop;
    this.collector = collector;
    this.tooFull = tooFull;
    this.collections = collector.getCollectionCount();
  }

  /** {@code tooFull} is given the bytes on the loop, for as long as that runs. */
  public static void watch(Loop loop, LongConsumer tooFull) {
    ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        .filter(it -> NAMES.contains(it.getName()))
        .forEach(it -> new HeapPressure(loop, it, tooFull).look());
  }

  private void look() {
    loop.scheduleMs(LOOK_EVERY_MS, this::look);
    long count = collector.getCollectionCount();
    if (count != collections && collector.getLastGcInfo() instanceof GcInfo last) {
      collections = count;
      long liveBytes =
          HEAP_POOLS.stream().mapToLong(it -> last.getMemoryUsageAfterGc().get(it).getUsed()).sum();
      if (liveBytes > AMPLE_BYTES) {
        tooFull.accept(liveBytes - AMPLE_BYTES);
      }
    }
  }
}
