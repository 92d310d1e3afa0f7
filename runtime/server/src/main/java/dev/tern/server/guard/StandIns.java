package dev.tern.server.guard;

import dev.tern.api.WorkFailed;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task's handler from passing over a {@link WorkFailed} that stands for the exception which
 * it looks for. Woven code calls this, with descriptors of types that spaces divide.
 */
public final class StandIns {
  private static final StackWalker CALLERS =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private StandIns() {}

  /** Goes with each {@code instanceof}. */
  public static boolean standsFor(@Nullable Object tested, String types) {
    return tested instanceof WorkFailed it && hides(it, types, CALLERS.getCallerClass());
  }

  /** Comes before each switch over types, which would choose the wrong case. */
  public static void refuseFor(@Nullable Object tested, String types) {
    if (tested instanceof WorkFailed it && hides(it, types, CALLERS.getCallerClass())) {
      throw new ClassCastException(
          "a task's log cannot hold a %s; catch it within the work, or add a case for WorkFailed"
              .formatted(it.type()));
    }
  }

  private static boolean hides(WorkFailed standIn, String types, Class<?> asker) {
    try {
      return isAnyOf(
          Class.forName(standIn.type(), false, asker.getClassLoader()), List.of(types.split(" ")));
    } catch (ClassNotFoundException | LinkageError _) {
      return false;
    }
  }

  /** It leaves out the types that the stand-in has too. */
  private static boolean isAnyOf(@Nullable Class<?> type, List<String> descriptors) {
    return type != null
        && !type.isAssignableFrom(WorkFailed.class)
        && (descriptors.contains(type.descriptorString())
            || isAnyOf(type.getSuperclass(), descriptors)
            || Arrays.stream(type.getInterfaces()).anyMatch(it -> isAnyOf(it, descriptors)));
  }
}
