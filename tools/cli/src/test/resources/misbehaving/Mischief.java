package misbehaving;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;

/** The mistakes that an actor's code can make, each under a name. */
final class Mischief {
  private static final Queue<byte[]> LEAKED = new ConcurrentLinkedQueue<>();
  private static volatile Object sink;

  private Mischief() {}

  /**
   * @param how a name below; after "2nd-", it is harmless to an actor whose count is under 2,
   *     after "1st-" to one whose count is over 1, and after "late-" to a copy
   */
  static void make(String how, long count, List<byte[]> hoard) {
    if (how.startsWith("2nd-") && count < 2 || how.startsWith("1st-") && count > 1) {
      return;
    }
    if (how.startsWith("late-") && atACopy()) {
      return;
    }
    switch (how.replace("2nd-", "").replace("1st-", "").replace("late-", "")) {
      case "nothing" -> {}
      case "toil" -> toil();
      case "waitForMonitor" -> waitForMonitor();
      case "spin" -> spin();
      case "spinInJdk" -> sink = LongStream.range(0, Long.MAX_VALUE).sum();
      case "spinAndCatch" -> persist(Mischief::spin);
      case "sleep" -> sleep();
      case "sleepAndCatch" -> persist(Mischief::sleep);
      case "join" -> sink = new CompletableFuture<>().join();
      case "throw" -> throw new NullPointerException("a secret of the studio");
      case "throwError" -> throw new AssertionError("a secret of the studio");
      case "throwOom" -> throw new OutOfMemoryError("a secret of the studio");
      case "hugeArray" -> sink = new long[2_000_000_000];
      case "hugeString" -> sink = "ab".repeat(1_000_000_000);
      case "fillHeap" -> fill(hoard);
      case "fillHeapInJdk" -> sink = LongStream.range(0, Long.MAX_VALUE).boxed().collect(toSet());
      case "churn" -> churn();
      case "fillHeapAndCatch" -> persist(() -> fill(hoard));
      case "overflow" -> sink = descend(count);
      case "leak" -> LEAKED.add(new byte[6 << 20]);
      default -> throw new IllegalArgumentException("there is no mischief called " + how);
    }
  }

  /** Honest work, well within the limit. */
  private static void toil() {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < 100_000_000) {
      Thread.onSpinWait();
    }
    // After a pause the loop above ends at once, and a watchdog needs time to misjudge it.
    for (int i = 0; i < 200_000; i++) {
      sink = System.nanoTime();
    }
  }

  /** Nothing ends a wait for a monitor within the JDK, where no check is woven. */
  private static void waitForMonitor() {
    StringBuffer monitor = new StringBuffer();
    CompletableFuture<Boolean> held = new CompletableFuture<>();
    Runnable holder =
        () -> {
          synchronized (monitor) {
            held.complete(true);
            sleep();
          }
        };
    Thread.ofPlatform().daemon().start(holder);
    held.join();
    sink = monitor.append("never");
  }

  private static void spin() {
    long odd = 1;
    while (odd != 0) {
      odd += 2;
    }
  }

  private static void sleep() {
    try {
      Thread.sleep(Long.MAX_VALUE);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void fill(List<byte[]> hoard) {
    while (true) {
      hoard.add(new byte[4000]);
    }
  }

  /** No mistake: more garbage than the heap holds, of which nothing is kept. */
  private static void churn() {
    for (int i = 0; i < 5000; i++) {
      sink = new byte[64 << 10];
    }
  }

  private static void persist(Runnable mischief) {
    while (true) {
      try {
        mischief.run();
      } catch (Throwable ignored) {
        // Tries again, as careless code does.
      }
    }
  }

  private static long descend(long depth) {
    return 1 + descend(depth + 1);
  }

  /** The nearer frame decides, since a copy may call its own region's sequencer, and the reverse. */
  private static boolean atACopy() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getClassName)
                    .filter(it -> it.contains(".core.copy.") || it.contains(".core.sequencer."))
                    .limit(1)
                    .anyMatch(it -> it.contains(".core.copy.")));
  }
}
