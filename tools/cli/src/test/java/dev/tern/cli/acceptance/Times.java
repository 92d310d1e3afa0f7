package dev.tern.cli.acceptance;

import java.util.Collection;
import java.util.List;

/** Prints what was measured. */
final class Times {
  private Times() {}

  static void report(String what, long nanos) {
    System.out.printf("measured: %s: %.0f ms%n", what, nanos / 1e6);
  }

  static void report(String what, Collection<Long> nanos) {
    List<Double> ms = nanos.stream().sorted().map(each -> each / 1e6).toList();
    if (!ms.isEmpty()) {
      System.out.printf(
          "measured: %s: p50 %.1f, p99 %.1f, max %.1f ms, of %d%n",
          what, ms.get(ms.size() / 2), ms.get(ms.size() * 99 / 100), ms.getLast(), ms.size());
    }
  }

  static long nanosOf(Runnable work) {
    long startNanos = System.nanoTime();
    work.run();
    return System.nanoTime() - startNanos;
  }
}
