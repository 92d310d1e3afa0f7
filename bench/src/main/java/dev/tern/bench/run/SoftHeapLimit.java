package dev.tern.bench.run;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Objects;

/**
 * Has the generator's collector reuse memory. Left alone, ZGC spreads over all the heap that it may
 * have, and the lanes pay a page fault for every few calls.
 */
final class SoftHeapLimit {
  private static final long LEAST_BYTES = 3L << 30;
  private static final int TIMES_LIVE = 3;

  private SoftHeapLimit() {}

  /** Call this every few seconds, as a backlog can make what is live grow a hundredfold. */
  static void follow() {
    long live =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(it -> it.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getCollectionUsage)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    long limit =
        Math.min(Runtime.getRuntime().maxMemory(), Math.max(LEAST_BYTES, TIMES_LIVE * live));
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(limit));
  }
}
