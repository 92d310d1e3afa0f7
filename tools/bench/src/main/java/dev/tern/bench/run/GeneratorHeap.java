package dev.tern.bench.run;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Arrays;
import java.util.Objects;

/**
 * Has the generator's collector reuse memory that was touched before the run. Left alone, ZGC
 * spreads over all the heap that it may have, and the lanes pay a page fault for every few calls.
 */
final class GeneratorHeap {
  private static final int PIECE_BYTES = 128 << 10;

  private final SoftHeapLimit limit;

  /** Touches as much memory as the run will need. */
  GeneratorHeap(long neededBytes) {
    long claimedBytes = Math.min(neededBytes, Runtime.getRuntime().maxMemory() * 3 / 4);
    limit = new SoftHeapLimit(claimedBytes);
    limitTo(Runtime.getRuntime().maxMemory());
    byte[][] pieces = new byte[(int) (claimedBytes / PIECE_BYTES)][];
    Arrays.parallelSetAll(pieces, _ -> new byte[PIECE_BYTES]);
    Arrays.fill(pieces, null);
    System.gc();
    follow();
  }

  /** Call this every few seconds, in case more is live than was foreseen. */
  void follow() {
    long left =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(it -> it.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getCollectionUsage)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    limitTo(limit.after(left));
  }

  private static void limitTo(long bytes) {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption(
            "SoftMaxHeapSize", Long.toString(Math.min(bytes, Runtime.getRuntime().maxMemory())));
  }
}
