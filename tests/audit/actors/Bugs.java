package audit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The ways to go wrong. They lie outside the actors' classes, where the compiler does not look. */
final class Bugs {
  private static final Queue<long[]> LEAKED = new ConcurrentLinkedQueue<>();
  static volatile long sink;

  private Bugs() {}

  static void run(String how) {
    switch (how) {
      case "nothing" -> {}
      case "ponder" -> compute(10_000_000);
      case "spin" -> compute(Long.MAX_VALUE);
      case "sleep" -> sleep();
      case "join" -> new CompletableFuture<Void>().join();
      case "throw" -> throw new IllegalStateException("the vault's code is 7741");
      case "huge-array" -> sink = new long[1_000_000_000].length;
      case "fill-heap" -> fill(new ArrayList<>());
      case "leak" -> fill(LEAKED);
      default -> throw new IllegalArgumentException(how);
    }
  }

  private static void compute(long steps) {
    long x = 1;
    for (long i = 0; i < steps; i++) {
      x ^= x << 13;
      x ^= x >>> 7;
      x ^= x << 17;
    }
    sink = x;
  }

  private static void sleep() {
    try {
      Thread.sleep(3_600_000);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void fill(Collection<long[]> hoard) {
    while (hoard.add(new long[8192])) {
      sink++;
    }
  }
}
