package dev.tern.testkit.quarantine;

import dev.tern.api.spi.RunStopped;

/**
 * Stands in for a node's watchdog, and counts the stalls that a real one would have sat through.
 */
final class Fouls {
  static final ThreadLocal<int[]> STOPS = ThreadLocal.withInitial(() -> new int[1]);

  static final ThreadLocal<RunStopped.Kind> KIND =
      ThreadLocal.withInitial(() -> RunStopped.Kind.SPINNING);

  /** Whether stops come under a limit that a burst has cut. */
  static final ThreadLocal<Boolean> CUT_SHORT = ThreadLocal.withInitial(() -> false);

  /** What befalls the node as a foul begins. */
  static final ThreadLocal<Runnable> BEGUN = ThreadLocal.withInitial(() -> () -> {});

  private Fouls() {}

  static void stopIf(boolean foul) {
    if (foul) {
      STOPS.get()[0]++;
      BEGUN.get().run();
      throw new RunStopped(KIND.get(), CUT_SHORT.get());
    }
  }
}
