package dev.tern.server.guard;

import dev.tern.api.spi.RunStopped;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A task's blocking work, on its virtual thread. Nothing preempts such a thread, so work that
 * computes is made to give way at its woven checks, and if it meets none, its carrier is replaced.
 * Work that outlives its task is stopped, if need be by force, but only where {@link SafeStops}
 * allows. Until then it is slowed.
 */
final class BlockingRun {
  private static final ThreadLocal<BlockingRun> CURRENT = new ThreadLocal<>();
  private static final long TURN_MS = 50;
  private static final long LONGEST_SLEEP_MS = 128;
  private static final ScheduledThreadPoolExecutor TICKS =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("tern-blocking-watch").daemon().factory());

  /** How many runs are past their limit, and computing where they cannot be stopped. */
  private static final AtomicInteger SLOWED = new AtomicInteger();

  static {
    TICKS.setRemoveOnCancelPolicy(true);
  }

  private final Thread thread = Thread.currentThread();
  private final SafeStops stops;
  private final long graceMs;
  private long leftMs;
  private boolean ended;

  /** Whether the work is to heed its next check. Such work is counted in {@link RunChecks}. */
  private boolean flagged;

  /** Whether it has kept its carrier for a whole turn without heeding a check. */
  private boolean keepsCarrier;

  private @Nullable Force force;

  private BlockingRun(ClassLoader loader, long limitMs, long graceMs) {
    this.stops = new SafeStops(loader);
    this.leftMs = limitMs;
    this.graceMs = graceMs;
  }

  /**
   * Does the work on the calling thread.
   *
   * @param loader finds the classes of the application
   * @param graceMs how long after its limit it has to reach a check, before force is used
   */
  static <T> T call(Callable<T> work, ClassLoader loader, long limitMs, long graceMs)
      throws Exception {
    BlockingRun run = new BlockingRun(loader, limitMs, graceMs);
    CURRENT.set(run);
    Future<?> ticks =
        TICKS.scheduleWithFixedDelay(run::tick, TURN_MS, TURN_MS, TimeUnit.MILLISECONDS);
    try {
      return perform(work);
    } finally {
      CURRENT.remove();
      ticks.cancel(false);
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
      if (run.isOverdue()) {
        run.stopOrSlowDown();
      } else {
        giveWay();
      }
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
          || !stops.mayCutShort(stack.get(i))) {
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

  private synchronized void tick() {
    if (ended) {
      return;
    }
    leftMs -= TURN_MS;
    if (leftMs <= 0) {
      thread.interrupt();
    }
    boolean runnable = thread.getState() == Thread.State.RUNNABLE;
    keepCarrier(flagged && runnable && SpareCarriers.isMounted(thread));
    flag(runnable);
    if (leftMs <= -graceMs && keepsCarrier && (force == null || !force.isAlive())) {
      force = new Force();
      force.start();
    }
  }

  private synchronized boolean takeFlag() {
    boolean was = flagged;
    flag(false);
    return was;
  }

  private synchronized void end() {
    ended = true;
    flag(false);
    keepCarrier(false);
  }

  private void keepCarrier(boolean keeps) {
    if (keeps != keepsCarrier) {
      keepsCarrier = keeps;
      SpareCarriers.countKept(keeps ? 1 : -1);
    }
  }

  private void flag(boolean raised) {
    if (raised != flagged) {
      flagged = raised;
      RunChecks.countStopping(raised ? 1 : -1);
    }
  }

  private final class Force extends StopThrower {
    Force() {
      super(thread, new RunStopped(RunStopped.Kind.SPINNING));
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
