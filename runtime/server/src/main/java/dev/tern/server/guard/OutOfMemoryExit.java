package dev.tern.server.guard;

import static java.nio.charset.StandardCharsets.US_ASCII;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import dev.tern.core.MemoryErrors;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Ends the process when the heap runs out and no run of an actor's code is to blame. A dead node is
 * replaced in seconds; one that limps on is not. It stands in for {@code
 * -XX:+ExitOnOutOfMemoryError}, which would let one actor's huge array end the node.
 */
public final class OutOfMemoryExit {
  /** As the JVM's own option has it. */
  public static final int EXIT_CODE = 3;

  private static final Duration CHECK = Duration.ofSeconds(1);

  /** One is too few, since it may come while a run that will be stopped holds the heap. */
  private static final int MAX_CHECKS_FULL = 3;

  /** Time for another thread to tell the region which run had been filling the heap. */
  private static final long CONDEMN_NANOS = 300_000_000;

  /** Encoded beforehand, since there may be no memory for it later. */
  private static final byte[] LAST_WORDS =
      ("The node ends on an OutOfMemoryError that no one run of an actor caused. Look for a leak,"
              + " such as a static field that grows, with -XX:+HeapDumpOnOutOfMemoryError; or give"
              + " it a larger heap.\n")
          .getBytes(US_ASCII);

  private static volatile boolean installed;
  private static volatile BooleanSupplier blameLeak = () -> false;

  /** Whether the node is ending, and has condemned a run. */
  private static boolean condemned;

  private OutOfMemoryExit() {}

  /** Call it once, in a process that is the node's own. */
  public static void install() {
    installed = true;
    // Links this while there is memory to do it with.
    var _ = MemoryErrors.within(new OutOfMemoryError("a rehearsal"));
    // And this while there is stack: a class that fails to initialize stays broken.
    var _ = ThrowableProxyUtil.asString(new ThrowableProxy(new StackOverflowError("a rehearsal")));
    Watchdog.condemnGreedyRuns();
    var _ = inApplication();
    HeapReserve.renewReserve();
    HeapReserve.bytesAfterCollection();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, thrown) -> {
          if (isMemoryError(thrown)) {
            exit(thrown);
          }
          DeadThreadExit.died(thread, thrown);
        });
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext logs) {
      logs.addTurboFilter(new LoggedErrors());
    }
    Thread.ofPlatform().name("tern-heap").daemon().start(OutOfMemoryExit::watch);
    Thread.ofPlatform().name("tern-static-fields").daemon().start(new StaticFields()::watch);
  }

  /** Sets what blames a run that has already ended, and says whether the region is being told. */
  public static void beforeEnding(BooleanSupplier action) {
    blameLeak = action;
  }

  /** Returns only if the process is somebody else's, and then the error is theirs to deal with. */
  static void exit(Throwable cause) {
    if (installed) {
      try {
        if (condemnOnce()) {
          linger();
        }
      } catch (RuntimeException | Error _) {
        // The next owner meets the run again, and may do better.
      }
      try {
        System.err.write(LAST_WORDS, 0, LAST_WORDS.length);
        cause.printStackTrace();
      } finally {
        Runtime.getRuntime().halt(EXIT_CODE);
      }
    }
  }

  private static synchronized boolean condemnOnce() {
    condemned = condemned || Watchdog.condemnGreedyRuns() || blameLeak.getAsBoolean();
    return condemned;
  }

  /** The thread may be that of a stopped run, which is interrupted again and again. */
  private static void linger() {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < CONDEMN_NANOS) {
      var _ = Thread.interrupted();
      LockSupport.parkNanos(CONDEMN_NANOS / 10);
    }
  }

  /** Renews the reserve once it is spent, unless the heap stays full. */
  private static void watch() {
    int checksFull = 0;
    while (true) {
      LockSupport.parkNanos(CHECK.toNanos());
      checksFull = HeapReserve.reserveSpent() && !HeapReserve.renewReserve() ? checksFull + 1 : 0;
      if (checksFull == MAX_CHECKS_FULL) {
        exit(new OutOfMemoryError("the heap stays full"));
      }
    }
  }

  private static boolean isMemoryError(Throwable thrown) {
    return MemoryErrors.within(thrown) != null;
  }

  /**
   * What the application logs says nothing of the heap: asking for too long a string is enough to
   * get such an error. If the heap is full, {@link #watch} sees that for itself.
   */
  private static void logged(@Nullable Object thrown) {
    if (thrown instanceof Throwable it && isMemoryError(it) && !inApplication()) {
      exit(it);
    }
  }

  private static boolean inApplication() {
    try {
      return (ActorThread.current() instanceof ActorThread thread && thread.run() > 0)
          || BlockingRun.isUnderWay()
          || WeavingLoader.isOnStack();
    } catch (OutOfMemoryError | LinkageError _) {
      return false;
    }
  }

  /** Tern and its libraries log what they catch, so this is the one place that all of it passes. */
  private static final class LoggedErrors extends TurboFilter {
    @Override
    public FilterReply decide(
        @Nullable Marker marker,
        Logger logger,
        Level level,
        @Nullable String format,
        Object @Nullable [] arguments,
        @Nullable Throwable thrown) {
      if (!logger.getName().endsWith(".ActorFailures")) {
        logged(thrown);
        logged(arguments == null || arguments.length == 0 ? null : arguments[arguments.length - 1]);
      }
      return FilterReply.NEUTRAL;
    }
  }
}
