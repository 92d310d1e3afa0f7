package dev.tern.server.guard;

import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinWorkerThread;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Gives virtual threads a further carrier for each one that blocking work keeps to itself. The
 * system shares the cores among carriers, so other work then gets its turns.
 */
final class SpareCarriers {
  /** Each takes as much of the cores as an event loop can, so there must not be many. */
  private static final int MOST = 6 * Runtime.getRuntime().availableProcessors();

  /**
   * What one kind of work may keep. As many runs as there are cores may be about to keep theirs.
   */
  static final int MOST_OF_A_KIND = 5 * Runtime.getRuntime().availableProcessors();

  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private static final int USUAL = SCHEDULER.getParallelism();

  private static final String MOUNTED = "/runnable@";

  /** By name. It has no lock, at which a virtual thread could lose its carrier. */
  private static final Map<String, Thread> CARRIERS = new ConcurrentSkipListMap<>();

  private static int kept;

  private SpareCarriers() {}

  /** Its state is the same while it waits for a carrier. Only its description names one. */
  static @Nullable Thread carrierOf(Thread virtual) {
    String description = virtual.getState() == Thread.State.RUNNABLE ? virtual.toString() : "";
    int at = description.lastIndexOf(MOUNTED);
    return at < 0 ? null : carrier(description.substring(at + MOUNTED.length()));
  }

  private static @Nullable Thread carrier(String name) {
    if (!CARRIERS.containsKey(name)) {
      CARRIERS.values().removeIf(it -> !it.isAlive());
      ThreadGroup root = Thread.currentThread().getThreadGroup();
      while (root.getParent() != null) {
        root = root.getParent();
      }
      Thread[] all = new Thread[2 * root.activeCount()];
      for (int i = root.enumerate(all) - 1; i >= 0; i--) {
        if (all[i].getName().equals(name)) {
          CARRIERS.put(name, all[i]);
        }
      }
    }
    return CARRIERS.get(name);
  }

  static boolean anyWorkWaits() {
    return SCHEDULER.getQueuedVirtualThreadCount() > 0;
  }

  /**
   * Has a spare carrier take up work that was already waiting. The JDK wakes one only for a task
   * that is put in an empty queue, and a new thread is given any of the queues.
   */
  static void wakeOne() {
    if (anyWorkWaits() && SCHEDULER.getMountedVirtualThreadCount() < SCHEDULER.getParallelism()) {
      Thread.ofPlatform().name("tern-spare-carrier").daemon().start(SpareCarriers::signal);
    }
  }

  private static void signal() {
    if (CARRIERS.values().stream().findAny().orElse(null) instanceof ForkJoinWorkerThread any) {
      var _ = any.getPool().submit(() -> {}).tryUnfork();
    }
  }

  static synchronized void countKept(int change) {
    kept += change;
    SCHEDULER.setParallelism(USUAL + Math.min(kept, MOST));
  }
}
