package dev.tern.server.guard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.api.Context;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.MemoryErrors;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A thread that runs the application's code from time to time, and the run that it is in. */
final class ActorThread {
  private static final ThreadLocal<ActorThread> CURRENT = new ThreadLocal<>();
  private static final long IDLE = 0;
  private static final long STOPPED = -1;

  /** What a stopped run gets for its finally blocks. Either ends it. */
  private static final long CLEAN_UP_NANOS = 30_000_000;

  private static final int CLEAN_UP_CHECKS = 10_000;

  final Thread thread = Thread.currentThread();

  /** The id that Linux has for the thread, or 0 on another system. */
  final int linuxId = linuxId();

  /** The number of the run, or else {@link #IDLE} or {@link #STOPPED}. */
  private final AtomicLong run = new AtomicLong();

  // Only the thread itself writes these, and `run` publishes them.
  private long runs;
  private int depth;
  private ActorCode code = new ActorCode("nothing", null, 0);
  private int methodId;
  private @Nullable Object context;

  final RunMemory memory = new RunMemory(thread);

  /** At least as many as it has in {@link MonitorQueues}. Only the thread itself uses this. */
  int claims;

  private volatile @Nullable RunStopped stop;
  private volatile long cleanUpNanos;
  private int cleanUpChecks;

  /** A stopped run may clean up once after the stop is thrown, and once after what it caused. */
  private boolean stopWasThrown;

  private boolean otherWasThrown;

  /** How many static initializers of woven classes the thread is in. */
  private int initializers;

  /**
   * The JVM never runs a failed initializer again, so a stop waits for any that is not to blame.
   */
  private volatile boolean initializerToBlame;

  private ActorThread() {
    // Links this now. After a stop there may be no memory to do it with.
    MonitorQueues.forget(thread);
  }

  /** Null if this thread has never run the application's code for a node. */
  static @Nullable ActorThread current() {
    return CURRENT.get();
  }

  /** Begins a run, to be ended by {@link #exit}. A run within a run is part of the outer one. */
  static ActorThread enter(ActorCode code, int methodId, @Nullable Object context) {
    ActorThread it = CURRENT.get();
    if (it == null) {
      it = new ActorThread();
      CURRENT.set(it);
      Watchdog.watch(it);
    }
    if (it.depth++ == 0) {
      it.code = code;
      it.methodId = methodId;
      it.context = context;
      it.run.setRelease(++it.runs);
    }
    return it;
  }

  /** Throws {@link RunStopped} if the run was stopped, even if the code has caught that. */
  void exit() {
    if (--depth > 0) {
      return;
    }
    RunStopped stopped = run.getAndSet(IDLE) == STOPPED ? takeStop() : null;
    if (claims != 0) {
      MonitorQueues.forget(thread);
      claims = 0;
    }
    // Whoever set it, an interrupt would close the next channel that the thread touches.
    var _ = Thread.interrupted();
    if (stopped != null) {
      throw stopped;
    }
  }

  private synchronized @Nullable RunStopped takeStop() {
    RunStopped taken = stop;
    stop = null;
    stopWasThrown = false;
    otherWasThrown = false;
    initializerToBlame = false;
    cleanUpNanos = 0;
    RunChecks.countStopping(-1);
    return taken;
  }

  /** A number above 0 that no other run of this thread has, if one is under way and not stopped. */
  long run() {
    return run.get();
  }

  RunLimits.Target target() {
    return new RunLimits.Target(code, methodId);
  }

  /** What has stopped the run that is under way, if anything has. */
  @Nullable RunStopped stop() {
    return stop;
  }

  /** Stops that run, from any thread. Returns what it was of, or null if it is over. */
  synchronized @Nullable String stop(long number, RunStopped reason) {
    String name = name();
    if (number <= IDLE || !run.compareAndSet(number, STOPPED)) {
      return null;
    }
    initializerToBlame = isInitializing(reason.getStackTrace());
    stop = reason;
    RunChecks.countStopping(1);
    if (initializers == 0 || initializerToBlame) {
      thread.interrupt();
    }
    return name;
  }

  /** Looks at what the code threw, since a lack of memory may come wrapped. */
  void threw(Throwable thrown) {
    if (thrown instanceof VirtualMachineError error) {
      ranOut(error);
    } else if (MemoryErrors.within(thrown) instanceof OutOfMemoryError error) {
      ranOut(error);
    }
  }

  /**
   * Stops this thread's run for the error that it met. If the heap was full through no fault of the
   * run, the node ends instead, since a stop would have an innocent update rejected for good. A
   * process that may not be ended stops the run all the same: other hosts will not meet the error.
   */
  void ranOut(VirtualMachineError error) {
    if (run() <= IDLE) {
      return;
    }
    try {
      if (error instanceof OutOfMemoryError && HeapReserve.isFull() && !memory.exceeded(run())) {
        OutOfMemoryExit.exit(error);
      }
      RunStopped reason = new RunStopped(RunStopped.Kind.MEMORY);
      reason.setStackTrace(error.getStackTrace());
      stop(run(), reason);
    } catch (OutOfMemoryError _) {
      OutOfMemoryExit.exit(error);
    }
  }

  /** Stops this thread's run, if it is in one, where it stands. */
  void stopForMemory() {
    stop(run(), new RunStopped(RunStopped.Kind.MEMORY));
    check();
  }

  static boolean isInitializing(StackTraceElement[] stack) {
    return Arrays.stream(stack).anyMatch(frame -> frame.getMethodName().equals("<clinit>"));
  }

  synchronized void initializerBegins() {
    initializers++;
    if (stop != null && !initializerToBlame) {
      var _ = Thread.interrupted();
    }
  }

  /** A thread may have become one of these in the middle of an initializer. */
  synchronized void initializerEnds() {
    initializers = Math.max(0, initializers - 1);
  }

  /** Whether the stop must wait, for a thread that has this stack. */
  boolean sparesInitializerIn(StackTraceElement[] stack) {
    return !initializerToBlame && isInitializing(stack);
  }

  void blameInitializer() {
    initializerToBlame = true;
  }

  /**
   * Charges a stopped run for a tick, and wakes it unless it still has time to clean up. A late
   * tick may hold time from before that began, so it counts only in part.
   */
  synchronized void insist(long spentNanos) {
    cleanUpNanos = Math.max(0, cleanUpNanos - Math.min(spentNanos, CLEAN_UP_NANOS / 3));
    if (stop != null && cleanUpNanos == 0 && (initializers == 0 || initializerToBlame)) {
      thread.interrupt();
    }
  }

  boolean isCleaningUp() {
    return cleanUpNanos > 0;
  }

  void check() {
    if (stop instanceof RunStopped reason
        && (initializers == 0 || initializerToBlame)
        && !passesToCleanUp()) {
      unwinds(reason);
      throw reason;
    }
  }

  private synchronized boolean passesToCleanUp() {
    if (cleanUpNanos > 0 && cleanUpChecks-- == 0) {
      cleanUpNanos = 0;
    }
    return cleanUpNanos > 0;
  }

  /**
   * Says that something is thrown through the run. If that is stopped, checks then pass for a
   * while, so that finally blocks can run. It may first be seen here, having been woken or forced
   * in code that has no checks.
   */
  void unwinds(Throwable thrown) {
    // Code that is filling the heap would finish the job in that time.
    if (stop instanceof RunStopped reason && reason.kind() != RunStopped.Kind.MEMORY) {
      beginCleanUp(thrown instanceof RunStopped);
    }
  }

  private synchronized void beginCleanUp(boolean byStop) {
    if (!stopWasThrown && (byStop || !otherWasThrown)) {
      stopWasThrown = byStop;
      otherWasThrown = true;
      cleanUpChecks = CLEAN_UP_CHECKS;
      cleanUpNanos = CLEAN_UP_NANOS;
      var _ = Thread.interrupted();
    }
  }

  String name() {
    return code.nameWith(methodId) + (key() instanceof String key ? " of '" + key + "'" : "");
  }

  /** The method that a run is of, if it is of one, and is still under way or stopped. */
  synchronized @Nullable RunningMethod methodOf(long number) {
    RunningMethod method =
        code.type() instanceof ActorType<?> type && key() instanceof String key
            ? new RunningMethod(ActorId.of(type.id(), key), methodId)
            : null;
    return run() == STOPPED || (number > IDLE && run() == number) ? method : null;
  }

  /** How far a run has read the large state that it loads, or else -1. It may be out of date. */
  int loadedBytes() {
    return context instanceof Input state ? state.progress() : -1;
  }

  long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }

  /** The JVM calls a thread runnable while it waits in native code, as for a socket or a file. */
  boolean isWaiting(StackTraceElement[] stack) {
    if (thread.getState() != Thread.State.RUNNABLE) {
      return true;
    }
    if (stack.length == 0 || !stack[0].isNativeMethod()) {
      return false;
    }
    String type = stack[0].getClassName();
    return type.startsWith("sun.nio.")
        || type.startsWith("java.net.")
        || type.equals("java.io.FileInputStream")
        || (!isOfJvm(type) && sleepsInKernel());
  }

  /** Its own methods sleep while another thread initializes a class, which costs a run nothing. */
  private static boolean isOfJvm(String type) {
    return type.startsWith("java.lang.") || type.startsWith("jdk.internal.");
  }

  /** A thread that only lacks a core uses no CPU either, and just the kernel can tell. */
  private boolean sleepsInKernel() {
    try {
      String stat = Files.readString(Path.of("/proc/self/task/" + linuxId + "/stat"), ISO_8859_1);
      return stat.charAt(stat.lastIndexOf(')') + 2) != 'R';
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether not even a {@link ForcedStop} can reach the thread where it is. */
  boolean isBeyondForce(Thread.State state, StackTraceElement[] stack) {
    return state == Thread.State.BLOCKED
        || (state == Thread.State.RUNNABLE
            && stack.length > 0
            && stack[0].isNativeMethod()
            && !inSocket(stack[0]));
  }

  boolean inSocket(StackTraceElement top) {
    return linuxId != 0
        && top.isNativeMethod()
        && (top.getClassName().equals("sun.nio.ch.Net")
            || top.getClassName().equals("sun.nio.ch.SocketDispatcher"));
  }

  private @Nullable String key() {
    return switch (context) {
      case Context it -> it.key();
      case TaskContext it -> it.key();
      case null, default -> null;
    };
  }

  private static int linuxId() {
    try {
      Path task = Files.readSymbolicLink(Path.of("/proc/thread-self"));
      return Integer.parseInt(task.getFileName().toString());
    } catch (IOException _) {
      return 0;
    }
  }
}
