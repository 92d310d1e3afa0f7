package dev.tern.api.spi;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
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

  /**
   * Whether the stack trace may be a later one than the exception was made with. It then begins in
   * a class that asks for one, and only that class's file shows it.
   */
  public static boolean mayBeRefilled(Throwable thrown, ClassLoader application) {
    String origin =
        Arrays.stream(thrown.getStackTrace())
            .filter(it -> !isOfJdk(it))
            .map(StackTraceElement::getClassName)
            .findFirst()
            .orElse(null);
    if (origin == null || origin.equals(WorkOrigin.class.getName())) {
      return false;
    }
    try (InputStream file = application.getResourceAsStream(origin.replace('.', '/') + ".class")) {
      String text = file == null ? "" : new String(file.readAllBytes(), ISO_8859_1);
      return text.contains("fillInStackTrace") || text.contains("setStackTrace");
    } catch (IOException _) {
      return true;
    }
  }

  private static boolean isOfJdk(StackTraceElement frame) {
    return frame.getModuleName() instanceof String module && module.startsWith("java.");
  }
}
