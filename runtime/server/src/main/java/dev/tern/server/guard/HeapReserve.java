package dev.tern.server.guard;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.ref.SoftReference;
import java.util.List;

/**
 * How much of the heap is free, and a reserve of it. The JVM clears every soft reference before it
 * throws an {@link OutOfMemoryError}, so the reserve both warns of one and puts it off.
 */
final class HeapReserve {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  static final long MAX_ARRAY_BYTES = HEAP_BYTES / 4;
  static final int RESERVE_BYTES = (int) Math.min(HEAP_BYTES / 16, 64 << 20);

  /** With less room than this, any run might meet an error. */
  static final long FULL_BYTES = HEAP_BYTES / 16 + RESERVE_BYTES;

  /** So that the array does not spill into one more of the collector's regions. */
  private static final int HEADER_BYTES = 64;

  /** Only the old generation has a usage threshold. */
  private static final List<MemoryPoolMXBean> OLD_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  /** G1 also reports the pauses of its marking, which free no array that was born during it. */
  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
          .filter(collector -> !collector.getName().contains("Concurrent"))
          .toList();

  /** Until there is a reserve, it refers to something that is never collected. */
  private static volatile SoftReference<Object> reserve = new SoftReference<>(HeapReserve.class);

  private HeapReserve() {}

  /** What the old generation leaves, whose garbage counts as used until it is collected. */
  static long bytes() {
    long roomBytes = HEAP_BYTES;
    for (MemoryPoolMXBean pool : OLD_POOLS) {
      roomBytes -= pool.getUsage().getUsed();
    }
    return roomBytes;
  }

  /** What has been allocated lately, alive or not, and so is missing from {@link #bytes}. */
  static long youngBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() - (HEAP_BYTES - bytes());
  }

  /**
   * As {@link #bytes}, when the last collection ended. A large array is born in the old generation,
   * but any collection frees it.
   */
  static long bytesAfterCollection() {
    GcInfo last = null;
    for (GarbageCollectorMXBean collector : COLLECTORS) {
      if (collector.getLastGcInfo() instanceof GcInfo it
          && (last == null || it.getEndTime() > last.getEndTime())) {
        last = it;
      }
    }
    long roomBytes = HEAP_BYTES;
    for (MemoryPoolMXBean pool : OLD_POOLS) {
      if (last != null
          && last.getMemoryUsageAfterGc().get(pool.getName()) instanceof MemoryUsage it) {
        roomBytes -= it.getUsed();
      }
    }
    return roomBytes;
  }

  /** Collects before it says yes, since a run that was stopped leaves much garbage. */
  static boolean isFull() {
    if (bytes() < FULL_BYTES) {
      System.gc();
    }
    return bytes() < FULL_BYTES;
  }

  /** Returns false if there is no room for it. */
  static boolean renewReserve() {
    if (isFull()) {
      return false;
    }
    try {
      reserve = new SoftReference<>(new byte[RESERVE_BYTES - HEADER_BYTES]);
      return true;
    } catch (OutOfMemoryError _) {
      return false;
    }
  }

  static boolean reserveSpent() {
    return reserve.get() == null;
  }
}
