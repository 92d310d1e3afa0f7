package dev.tern.server.guard;

import dev.tern.api.spi.RunStopped;
import dev.tern.transport.Endpoint;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges the runs of one thread. It never reads the time of day: a run is charged for the CPU time
 * that it uses, and for each tick at which it is seen waiting. So a pause of the process, a
 * collection or a lack of cores costs it nothing.
 */
public final class Watchdog {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final List<Watchdog> ALL = new CopyOnWriteArrayList<>();
  private static final StackTraceElement[] NO_STACK = {};
  private static final long MS = 1_000_000;
  private static final long TICK_NANOS = TickThread.SHORT_NANOS;

  /** A virtual machine that is paused may find the pause in its threads' CPU time. */
  private static final long MOST_PER_TICK_NANOS = 100 * MS;

  /**
   * A class whose initializer is stopped cannot be used until the process restarts. So initializers
   * cost their run nothing, and are taken never to end only after so many times its limit.
   */
  private static final int INITIALIZER_SLACK = 25;

  private static final int TICKS_TO_FORCE = 12;

  /** Time for force to work. */
  private static final int TICKS_TO_CONDEMN = 80;

  private static final int TICKS_TO_GIVE_UP = 2000;

  private static volatile Consumer<RunningMethod> whenUnstoppable = _ -> {};
  private static volatile Consumer<RunningMethod> whenSuspected = _ -> {};
  private static volatile Consumer<RunningMethod> whenFreed = _ -> {};
  private static volatile Runnable whenStuck = () -> {};

  static {
    Thread.ofPlatform().daemon().start(Watchdog::begin);
  }

  private final ActorThread watched;
  private final StuckRunAlarm condemnation;
  private final RunLimits limits = new RunLimits();
  private long run;

  /** What the run is of, from when it is first judged until it is stopped. */
  private RunLimits.@Nullable Target judged;

  private long cpuNanos;
  private long spunNanos;
  private long blockedNanos;
  private long initializingNanos;
  private int loadedBytes;

  /** How much of its time the load of a large state has read nothing: in a hook, say. */
  private long notReadingNanos;

  private @Nullable RunStopped stop;
  private int ticksSinceStop;
  private @Nullable ForcedStop forced;

  private Watchdog(ActorThread watched) {
    this.watched = watched;
    this.condemnation =
        new StuckRunAlarm(
            watched,
            it -> whenSuspected.accept(it),
            it -> whenUnstoppable.accept(it),
            it -> whenFreed.accept(it));
  }

  /** Sets what the process does about a run that nothing has ended ten seconds after its stop. */
  public static void whenStuck(Runnable action) {
    whenStuck = action;
  }

  /** Sets who is told of a run that even force has not ended, or that has done harm. */
  public static void whenUnstoppable(Consumer<RunningMethod> action) {
    whenUnstoppable = action;
  }

  /** Sets who is told, again and again, of a run that waits where force could not end it. */
  public static void whenSuspected(Consumer<RunningMethod> action) {
    whenSuspected = action;
  }

  /** Sets who is told that such a run has ended after all, and done no harm. */
  public static void whenFreed(Consumer<RunningMethod> action) {
    whenFreed = action;
  }

  /** Tells of the runs that were stopped for memory and have not ended. Returns whether any was. */
  static boolean condemnGreedyRuns() {
    boolean any = BlockingRun.condemnGreedy(whenUnstoppable);
    for (Watchdog each : ALL) {
      if (each.watched.stop() instanceof RunStopped it && it.kind() == RunStopped.Kind.MEMORY) {
        if (each.watched.methodOf(0) instanceof RunningMethod method) {
          whenUnstoppable.accept(method);
        }
        any = true;
      }
    }
    return any;
  }

  static void watch(ActorThread thread) {
    ALL.add(new Watchdog(thread));
  }

  /** For a test, which then gives an idle thread's ticks itself. */
  static Watchdog takeOver(ActorThread thread) {
    ALL.removeIf(it -> it.watched == thread);
    return new Watchdog(thread);
  }

  private static void begin() {
    // Loads the management classes now, and not while a loop waits to be freed.
    var _ = ManagementFactory.getThreadMXBean();
    TickThread.add((plannedNanos, _) -> tickAll(plannedNanos));
    StopThrower.prepare();
  }

  /** Once a run has been seen, ticks are short. So every tick that a run is charged for is. */
  private static boolean tickAll(long plannedNanos) {
    long nowNanos = System.nanoTime();
    boolean alert = false;
    for (Watchdog each : ALL) {
      try {
        each.limits.advance((plannedNanos - TICK_NANOS) / MS);
        each.tick(nowNanos);
      } catch (RuntimeException | Error e) {
        LOG.error("Could not watch {}", each.watched.thread.getName(), e);
      }
      alert |= each.watched.run() != 0 || each.limits.inBurst();
    }
    return alert;
  }

  void tick(long nowNanos) {
    limits.advance(TICK_NANOS / MS);
    long now = watched.run();
    condemnation.tick(now, nowNanos);
    if (!watched.thread.isAlive()) {
      ALL.remove(this);
    } else if (watched.stop() instanceof RunStopped reason) {
      pursue(reason);
    } else if (now > 0 && watched.memory.exceeded(now)) {
      stopForMemory(now);
    } else if (now != run) {
      if (judged != null) {
        // The watchdog misses up to a tick at each end of a run.
        limits.finished(judged, (spunNanos + blockedNanos + 2 * TICK_NANOS) / MS);
        judged = null;
      }
      run = now;
      cpuNanos = limits.inBurst() ? watched.cpuNanos() : -1;
      spunNanos = 0;
      blockedNanos = 0;
      initializingNanos = 0;
      loadedBytes = -1;
      notReadingNanos = 0;
    } else if (now > 0) {
      judge();
    }
  }

  /** Whether force is being used, or has been and has yet to land. */
  boolean isForcing() {
    return forced != null && !forced.isOver();
  }

  private void stopForMemory(long number) {
    RunStopped reason = new RunStopped(RunStopped.Kind.MEMORY);
    reason.setStackTrace(watched.thread.getStackTrace());
    if (watched.stop(number, reason) instanceof String name) {
      // Not a tick later, by when the heap may be full.
      pursue(reason);
      LOG.error("{} is stopped, since it is filling the heap. Mend it.", name, reason);
    }
  }

  private void judge() {
    long usedNanos = cpuSinceLastTick();
    StackTraceElement[] stack = watched.thread.getStackTrace();
    if (Arrays.stream(stack).anyMatch(WeavingLoader::loadsClass)) {
      return;
    }
    RunLimits.Target target = watched.target();
    if (watched.run() != run) {
      return;
    }
    if (ActorThread.isInitializing(stack) && initializerHasTime()) {
      return;
    }
    judged = target;
    long beforeNanos = spunNanos + blockedNanos;
    long fullMs = target.code().limitMs();
    long spinMs = limits.limitMs(target, RunStopped.Kind.SPINNING);
    // One tick, which may hold a pause, must not use up a short limit.
    spunNanos += spinMs < fullMs ? Math.min(usedNanos, spinMs * MS / 2) : usedNanos;
    if (watched.isWaiting(stack)) {
      condemnation.waits(stack);
      blockedNanos += Math.max(0, TICK_NANOS - usedNanos);
    }
    RunStopped.Kind kind =
        spunNanos > blockedNanos ? RunStopped.Kind.SPINNING : RunStopped.Kind.BLOCKED;
    long limitMs = limits.limitMs(target, kind);
    notReadingNanos += loadStandsStill() ? spunNanos + blockedNanos - beforeNanos : 0;
    if (spunNanos + blockedNanos + (GuardedType.CODEC_SLACK - 1) * notReadingNanos < limitMs * MS) {
      return;
    }
    RunStopped reason = new RunStopped(kind, limitMs < fullMs);
    reason.setStackTrace(stack);
    if (watched.stop(run, reason) instanceof String name) {
      if (!Endpoint.runsRetrials(watched.thread)) {
        limits.stopped(target, kind);
      }
      judged = null;
      LOG.error(
          "{} is stopped, having computed for {} ms and waited for {} ms. Mend it, move the work"
              + " to TaskContext.blocking, or raise host.run_limit_ms.{}",
          name,
          spunNanos / MS,
          blockedNanos / MS,
          limitMs < fullMs
              ? " Its limit was cut to " + limitMs + " ms by the stops before it."
              : "",
          reason);
    }
  }

  /** Only the reading of a large state has slack, and not the code that it calls. */
  private boolean loadStandsStill() {
    int before = loadedBytes;
    loadedBytes = watched.loadedBytes();
    return loadedBytes >= 0 && loadedBytes == before;
  }

  private long cpuSinceLastTick() {
    long before = cpuNanos;
    cpuNanos = watched.cpuNanos();
    return before < 0 ? 0 : Math.min(cpuNanos - before, MOST_PER_TICK_NANOS);
  }

  /** Counts a tick that was spent in a static initializer. */
  private boolean initializerHasTime() {
    initializingNanos += TICK_NANOS;
    return initializingNanos < INITIALIZER_SLACK * watched.target().code().limitMs() * MS;
  }

  /** Goes on from asking to forcing, for as long as a stopped run has not ended. */
  @SuppressWarnings("ReferenceEquality")
  private void pursue(RunStopped reason) {
    // While the heap is being filled, there may be no room for a stack trace.
    boolean greedy = reason.kind() == RunStopped.Kind.MEMORY;
    StackTraceElement[] stack = greedy ? NO_STACK : watched.thread.getStackTrace();
    if (watched.sparesInitializerIn(stack)) {
      if (initializerHasTime()) {
        return;
      }
      watched.blameInitializer();
    }
    ticksSinceStop = reason == stop ? ticksSinceStop + 1 : 1;
    stop = reason;
    judged = null;
    boolean waiting = watched.isWaiting(stack);
    if (waiting) {
      condemnation.waits(stack);
    }
    long spentNanos = greedy ? 0 : Math.max(cpuSinceLastTick(), waiting ? TICK_NANOS : 0);
    // Force could not reach a thread that is just being woken.
    if (ticksSinceStop % TICKS_TO_FORCE != 0 || greedy) {
      watched.insist(spentNanos);
    }
    if ((ticksSinceStop % TICKS_TO_FORCE == 0 || greedy) && !isForcing()) {
      forced = new ForcedStop(watched, reason);
      forced.start();
    }
    if (ticksSinceStop == TICKS_TO_CONDEMN) {
      condemnation.forceFailed();
    }
    if (ticksSinceStop == TICKS_TO_GIVE_UP) {
      LOG.error(
          "{} cannot be stopped, and {} is lost until the process restarts",
          watched.name(),
          watched.thread.getName(),
          reason);
      whenStuck.run();
    }
  }
}
