package dev.tern.server.guard;

import dev.tern.api.spi.RunStopped;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A task's blocking work, on its virtual thread. Nothing preempts such a thread, so work that
 * computes is made to give way at its woven checks, and if it meets none, its carrier is replaced.
 * Work that outlives its task is stopped, if need be by force, but only where {@link SafeStops}
 * allows. Until then it is slowed. Work that fills the heap is stopped wherever it is, as the JVM's
 * own error would soon stop it.
 *
 * <p>A virtual thread that waits for a lock may get no carrier again until other work gives way. So
 * the thread that ticks takes no lock that two runs share.
 */
final class BlockingRun {
  private static final ThreadLocal<BlockingRun> CURRENT = new ThreadLocal<>();
  private static final long TURN_MS = 50;
  private static final long GLANCE_NANOS = 4_000_000;
  private static final long LONGEST_SLEEP_MS = 128;
  private static final Set<BlockingRun> ALL = ConcurrentHashMap.newKeySet();

  /** How many runs are past their limit, and computing where they cannot be stopped. */
  private static final AtomicInteger SLOWED = new AtomicInteger();

  /** By the class of the work, how many carriers it kept at the last tick. */
  private static volatile Map<Class<?>, Integer> keptByKind = Map.of();

  private static final Thread WATCH =
      Thread.ofPlatform().name("tern-blocking-watch").daemon().unstarted(BlockingRun::tickAll);

  /** Whether the watch is about to sleep until there is a run again. */
  private static volatile boolean unwatched;

  static {
    WATCH.start();
  }

  private final Thread thread = Thread.currentThread();
  private final RunMemory memory = new RunMemory(new CarrierAllocation(thread));
  private final @Nullable RunningMethod task;
  private final Class<?> kind;
  private final SafeStops stops;
  private final long graceMs;
  private long leftMs;
  private boolean ended;
  private boolean sawTick;
  private volatile boolean greedy;

  /** Whether the work is to heed its next check. Such work is counted in {@link RunChecks}. */
  private boolean flagged;

  private @Nullable Force force;

  private BlockingRun(
      Class<?> kind, @Nullable RunningMethod task, ClassLoader loader, long limitMs, long graceMs) {
    this.kind = kind;
    this.task = task;
    this.stops = new SafeStops(loader);
    this.leftMs = limitMs;
    this.graceMs = graceMs;
  }

  /**
   * Does the work on the calling thread.
   *
   * @param task what is quarantined if the work costs the node its heap
   * @param loader finds the classes of the application
   * @param graceMs how long after its limit it has to reach a check, before force is used
   */
  static <T> T call(
      Callable<T> work,
      @Nullable RunningMethod task,
      ClassLoader loader,
      long limitMs,
      long graceMs)
      throws Exception {
    BlockingRun run = new BlockingRun(work.getClass(), task, loader, limitMs, graceMs);
    CURRENT.set(run);
    try {
      ALL.add(run);
      if (unwatched) {
        LockSupport.unpark(WATCH);
      }
      while (keptByKind.getOrDefault(run.kind, 0) >= SpareCarriers.MOST_OF_A_KIND) {
        Thread.sleep(TURN_MS);
      }
      run.judgeMemory();
      return perform(work);
    } catch (OutOfMemoryError error) {
      // The JVM may be quicker than the stop.
      if (run.greedy) {
        throw new RunStopped(RunStopped.Kind.MEMORY);
      }
      throw error;
    } finally {
      CURRENT.remove();
      ALL.remove(run);
      run.end();
    }
  }

  /** Its frame marks where the application's code begins. */
  private static <T> T perform(Callable<T> work) throws Exception {
    return work.call();
  }

  static boolean isUnderWay() {
    return CURRENT.get() != null;
  }

  /** If this thread is in blocking work, lets other work run when that is due, or stops this. */
  static void check() {
    if (CURRENT.get() instanceof BlockingRun run && run.takeFlag()) {
      run.stopIfGreedy();
      if (run.isOverdue()) {
        run.stopOrSlowDown();
      } else {
        giveWay();
      }
      // It may have another carrier now.
      run.judgeMemory();
    }
  }

  /** Stops this thread's blocking work, if it is in any that fills the heap. */
  static void checkMemory() {
    if (CURRENT.get() instanceof BlockingRun run) {
      run.stopIfGreedy();
    }
  }

  /** Tells of the work that fills the heap and has not ended. Returns whether there is any. */
  static boolean condemnGreedy(Consumer<RunningMethod> quarantine) {
    boolean any = false;
    for (BlockingRun run : ALL) {
      if (run.greedy && run.task != null) {
        quarantine.accept(run.task);
        any = true;
      }
    }
    return any;
  }

  private void judgeMemory() {
    if (!greedy && memory.exceededOnceCollected()) {
      greedy = true;
    }
  }

  private void stopIfGreedy() {
    judgeMemory();
    if (greedy) {
      var _ = takeFlag();
      throw new RunStopped(RunStopped.Kind.MEMORY);
    }
  }

  private void stopOrSlowDown() {
    List<StackTraceElement> callers =
        Arrays.stream(thread.getStackTrace())
            .dropWhile(it -> !isOf(RunChecks.class, it))
            .dropWhile(it -> isOf(RunChecks.class, it))
            .toList();
    if (mayStop(callers)) {
      throw new RunStopped(RunStopped.Kind.SPINNING);
    }
    // All such work together gets about half a core. Each tick's interrupt ends a park.
    long untilNanos = System.nanoTime() + 2 * TURN_MS * 1_000_000 * SLOWED.incrementAndGet();
    while (untilNanos - System.nanoTime() > 0) {
      var _ = Thread.interrupted();
      LockSupport.parkNanos(untilNanos - System.nanoTime());
    }
    SLOWED.decrementAndGet();
    // A tick that woke it must not cost it the turn that it has waited for.
    var _ = takeFlag();
    thread.interrupt();
  }

  /** The JVM reports only the top of a very deep stack, and the rest may hold anything. */
  private boolean mayStop(List<StackTraceElement> stack) {
    for (int i = 0; i < stack.size(); i++) {
      if (isOf(BlockingRun.class, stack.get(i))) {
        return i > 0 && stack.get(i).getMethodName().equals("perform");
      }
      if (stack.get(i).getClassName().equals("java.lang.VirtualThread")
          || (greedy ? StopThrower.isShared(stack.get(i)) : !stops.mayCutShort(stack.get(i)))) {
        return false;
      }
    }
    return false;
  }

  private static boolean isOf(Class<?> type, StackTraceElement frame) {
    return frame.getClassName().equals(type.getName());
  }

  private synchronized boolean isOverdue() {
    return leftMs <= 0;
  }

  /**
   * A carrier takes up work that has yielded or slept before any that is new, for as long as there
   * is some. So all such work must be asleep at once, and sleeps longer while any work waits.
   */
  private static void giveWay() {
    try {
      long ms = 1;
      do {
        Thread.sleep(ms);
        ms *= 2;
      } while (ms <= LONGEST_SLEEP_MS && SpareCarriers.anyWorkWaits());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void tickAll() {
    int keptCarriers = 0;
    while (true) {
      unwatched = keptCarriers == 0;
      while (unwatched && ALL.isEmpty()) {
        LockSupport.park();
      }
      unwatched = false;
      awaitTick();
      try {
        Map<Class<?>, Integer> byKind = new HashMap<>();
        for (BlockingRun run : ALL) {
          run.judgeMemory();
          if (run.tick()) {
            byKind.merge(run.kind, 1, Integer::sum);
          }
        }
        keptByKind = byKind;
        int kept = byKind.values().stream().mapToInt(it -> it).sum();
        if (kept != keptCarriers) {
          SpareCarriers.countKept(kept - keptCarriers);
          keptCarriers = kept;
        }
        if (kept > 0) {
          SpareCarriers.wakeOne();
        }
      } catch (OutOfMemoryError _) {
        // The next tick may have the memory to stop whatever took it.
      }
    }
  }

  /** Work that has used half of its memory could fill the heap meanwhile, so it is looked at. */
  private static void awaitTick() {
    long untilNanos = System.nanoTime() + TURN_MS * 1_000_000;
    while (untilNanos - System.nanoTime() > 0) {
      boolean growing = judgeGrowingRuns();
      long leftNanos = untilNanos - System.nanoTime();
      LockSupport.parkNanos(growing ? Math.min(leftNanos, GLANCE_NANOS) : leftNanos);
    }
  }

  private static boolean judgeGrowingRuns() {
    boolean any = false;
    try {
      for (BlockingRun run : ALL) {
        if (!run.greedy && run.memory.isHalfwayThere()) {
          any = true;
          run.judgeMemory();
          if (run.greedy) {
            var _ = run.tick();
          }
        }
      }
    } catch (OutOfMemoryError _) {
      // As at a tick.
    }
    return any;
  }

  /** Returns whether the work has kept its carrier for a whole turn without heeding a check. */
  private synchronized boolean tick() {
    if (ended || !(sawTick || greedy)) {
      // Its first turn starts now.
      sawTick = true;
      return false;
    }
    leftMs -= TURN_MS;
    if (leftMs <= 0 || greedy) {
      thread.interrupt();
    }
    boolean keepsCarrier = flagged && SpareCarriers.carrierOf(thread) != null;
    flag(greedy || thread.getState() == Thread.State.RUNNABLE);
    if ((greedy || (leftMs <= -graceMs && keepsCarrier)) && (force == null || !force.isAlive())) {
      force = new Force();
      force.start();
    }
    return keepsCarrier;
  }

  /** That of greedy work stays raised, which carries the stop out of any loop that catches it. */
  private synchronized boolean takeFlag() {
    boolean was = flagged;
    flag(greedy);
    return was;
  }

  private synchronized void end() {
    ended = true;
    flag(false);
  }

  private void flag(boolean raised) {
    if (raised != flagged) {
      flagged = raised;
      RunChecks.countStopping(raised ? 1 : -1);
    }
  }

  private final class Force extends StopThrower {
    Force() {
      super(thread, new RunStopped(greedy ? RunStopped.Kind.MEMORY : RunStopped.Kind.SPINNING));
    }

    @Override
    boolean mayThrowNow() {
      StackTraceElement[] stack = target.getStackTrace();
      return stack.length > 0
          && !stack[0].isNativeMethod()
          && target.getState() == State.RUNNABLE
          && mayStop(List.of(stack));
    }
  }
}
