package dev.tern.local;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for things that other processes do, and that can only be polled. */
final class Polling {
  private static final long LONGEST_PAUSE_MS = 100;

  private Polling() {}

  /** Says whether the condition came to hold within the limit. */
  static boolean until(Duration limit, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    for (long pauseMs = 1;
        !condition.getAsBoolean();
        pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      if (System.nanoTime() - startNanos > limit.toNanos()) {
        return false;
      }
      pause(Duration.ofMillis(pauseMs));
    }
    return true;
  }

  static void pause(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  static LocalClusterException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new LocalClusterException("Interrupted while waiting for the cluster.", cause);
  }
}
