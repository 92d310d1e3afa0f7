package dev.tern.server.guard;

import static java.nio.charset.StandardCharsets.US_ASCII;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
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

  private static final int MAX_CAUSES = 8;

  /** Encoded beforehand, since there may be no memory for it later. */
  private static final byte[] LAST_WORDS =
      ("The node ends on an OutOfMemoryError that no one run of an actor caused. Look for a leak,"
              + " such as a static field that grows, with -XX:+HeapDumpOnOutOfMemoryError; or give"
              + " it a larger heap.\n")
          .getBytes(US_ASCII);

  private static volatile boolean installed;

  private OutOfMemoryExit() {}

  /** Call it once, in a process that is the node's own. */
  public static void install() {
    installed = true;
    // Links this while there is memory to do it with.
    isFatal(new OutOfMemoryError("a rehearsal"));
    HeapRoom.renewReserve();
    HeapRoom.bytesAfterCollection();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, thrown) -> {
          exitIfFatal(thrown);
          LoggerFactory.getLogger(OutOfMemoryExit.class).error("{} died", thread.getName(), thrown);
        });
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext logs) {
      logs.addTurboFilter(new LoggedErrors());
    }
    Thread.ofPlatform().name("tern-heap").daemon().start(OutOfMemoryExit::watch);
  }

  /** Returns only if the process is somebody else's, and then the error is theirs to deal with. */
  static void exit(Throwable cause) {
    if (installed) {
      try {
        System.err.write(LAST_WORDS, 0, LAST_WORDS.length);
        cause.printStackTrace();
      } finally {
        Runtime.getRuntime().halt(EXIT_CODE);
      }
    }
  }

  /** Renews the reserve once it is spent, unless the heap stays full. */
  private static void watch() {
    int checksFull = 0;
    while (true) {
      LockSupport.parkNanos(CHECK.toNanos());
      checksFull = HeapRoom.reserveSpent() && !HeapRoom.renewReserve() ? checksFull + 1 : 0;
      if (checksFull == MAX_CHECKS_FULL) {
        exit(new OutOfMemoryError("the heap stays full"));
      }
    }
  }

  private static void exitIfFatal(@Nullable Object thrown) {
    if (thrown instanceof Throwable it && isFatal(it)) {
      exit(it);
    }
  }

  /** A lack of direct buffers or of threads fails one connection or call, and passes. */
  private static boolean isFatal(Throwable thrown) {
    Throwable cause = thrown;
    for (int i = 0; i < MAX_CAUSES && cause != null; i++, cause = cause.getCause()) {
      if (cause instanceof OutOfMemoryError) {
        String message = String.valueOf(cause.getMessage());
        return !message.contains("direct") && !message.contains("thread");
      }
    }
    return false;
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
        exitIfFatal(thrown);
        exitIfFatal(
            arguments == null || arguments.length == 0 ? null : arguments[arguments.length - 1]);
      }
      return FilterReply.NEUTRAL;
    }
  }
}
