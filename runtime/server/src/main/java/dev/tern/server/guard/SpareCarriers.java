package dev.tern.server.guard;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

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

  private static final String MOUNTED = "/runnable@";

  private static int kept;

  private SpareCarriers() {}

  /** Its state is the same while it waits for a carrier. Only its description names one. */
  static @Nullable String carrierOf(Thread virtual) {
    String description = virtual.getState() == Thread.State.RUNNABLE ? virtual.toString() : "";
    int at = description.lastIndexOf(MOUNTED);
    return at < 0 ? null : description.substring(at + MOUNTED.length());
  }

  static boolean anyWorkWaits() {
    return SCHEDULER.getQueuedVirtualThreadCount() > 0;
  }

  static synchronized void countKept(int change) {
    kept += change;
    SCHEDULER.setParallelism(USUAL + Math.min(kept, MOST));
  }
}
