package dev.tern.api.spi;

import java.util.Arrays;
import java.util.concurrent.Callable;

/**
 * Tells an exception that blocking work made from one that it only threw, such as a constant. Code
 * may know the latter by its identity, which no copy has.
 */
public final class WorkOrigin {
  private static final ScopedValue<Boolean> IN_WORK = ScopedValue.newInstance();

  private WorkOrigin() {}

  /** Runs blocking work, so that it shows in the stack trace of each exception that it makes. */
  public static <T> T call(Callable<T> work) throws Exception {
    return ScopedValue.where(IN_WORK, true).call(work::call);
  }

  /** Whether this thread is in blocking work. */
  public static boolean inWork() {
    return IN_WORK.isBound();
  }

  /**
   * False for one with no stack trace, and for a constant of a class that the work loaded. True too
   * for one that a thread made while it ran only the JDK's code, as that of an HTTP client does.
   */
  public static boolean madeInWork(Throwable thrown) {
    StackTraceElement[] frames = thrown.getStackTrace();
    for (StackTraceElement frame : frames) {
      if (frame.getMethodName().equals("<clinit>")) {
        return false;
      }
      if (frame.getClassName().equals(WorkOrigin.class.getName())) {
        return true;
      }
    }
    return frames.length > 0 && Arrays.stream(frames).allMatch(WorkOrigin::isOfJdk);
  }

  private static boolean isOfJdk(StackTraceElement frame) {
    return frame.getModuleName() instanceof String module && module.startsWith("java.");
  }
}
