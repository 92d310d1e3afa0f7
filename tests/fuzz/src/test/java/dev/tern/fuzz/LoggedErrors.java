package dev.tern.fuzz;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.AppenderBase;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A node logs its own bugs and carries on, so a fuzzer must read the log to learn of them. */
public final class LoggedErrors extends AppenderBase<ILoggingEvent> {
  private static final AtomicReference<@Nullable AssertionError> FIRST = new AtomicReference<>();

  static {
    LoggedErrors appender = new LoggedErrors();
    appender.start();
    Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
  }

  private LoggedErrors() {}

  /** Throws the first error that was logged since the last call. */
  public static void requireNone() {
    if (FIRST.getAndSet(null) instanceof AssertionError error) {
      throw error;
    }
  }

  @Override
  protected void append(ILoggingEvent event) {
    Throwable cause =
        event.getThrowableProxy() instanceof ThrowableProxy it ? it.getThrowable() : null;
    if (cause != null && isProbesOwn(event, cause)) {
      return;
    }
    // Netty only warns of what its listeners and tasks throw.
    if (event.getLevel() == Level.ERROR
        || (cause != null && event.getLoggerName().startsWith("io.netty"))) {
      FIRST.compareAndSet(null, new AssertionError(event.getFormattedMessage(), cause));
    }
  }

  /** A node logs what actors throw, and one method of the probes throws on purpose. */
  private static boolean isProbesOwn(ILoggingEvent event, Throwable thrown) {
    StackTraceElement[] stack = thrown.getStackTrace();
    return event.getLoggerName().endsWith(".ActorFailures")
        && thrown instanceof IllegalStateException
        && stack.length > 0
        && stack[0].getClassName().startsWith("dev.tern.testkit.probe.")
        && stack[0].getMethodName().equals("appendAndThrow");
  }
}
