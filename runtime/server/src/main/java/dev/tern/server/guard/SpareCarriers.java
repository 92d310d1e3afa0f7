package dev.tern.server.guard;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Gives virtual threads a further carrier for each one that blocking work keeps to itself. The
 * system shares the cores among carriers, so other work then gets its turns.
 */
final class SpareCarriers {
  /** Each takes as much of the cores as an event loop can, so there must not be many. */
  static final int MOST = 4 * Runtime.getRuntime().availableProcessors();

  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private static final int USUAL = SCHEDULER.getParallelism();

  private static int kept;

  private SpareCarriers() {}

  /** Its state is the same while it waits for a carrier. Only its description names one. */
  static boolean isMounted(Thread virtual) {
    return virtual.toString().contains("/runnable@");
  }

  static boolean anyWorkWaits() {
    return SCHEDULER.getQueuedVirtualThreadCount() > 0;
  }

  static synchronized void countKept(int change) {
    kept += change;
    SCHEDULER.setParallelism(USUAL + Math.min(kept, MOST));
  }
}
