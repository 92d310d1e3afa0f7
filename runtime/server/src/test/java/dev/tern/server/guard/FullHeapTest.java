package dev.tern.server.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Context;
import dev.tern.api.spi.RunStopped;
import dev.tern.server.config.JvmOptions;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.LoggerFactory;

class FullHeapTest {
  /** A bare error would be taken for the actor's own bug, which every host would meet alike. */
  @Test
  void anInnocentRunIsStoppedIfTheProcessIsNotTernsToEnd() throws IOException {
    assertThat(outputOf(Embedding.class, "-Xmx128m")).contains("stopped for MEMORY");
  }

  @Test
  void largeArraysThatAreGarbageConvictNobody() throws IOException {
    assertThat(outputOf(LargeGarbage.class, "-Xms512m", "-Xmx512m")).contains("all ran");
  }

  @Test
  void norDoThePagesThatBlockingWorkHasDoneWith() throws IOException {
    assertThat(outputOf(PagedWork.class, "-Xms512m", "-Xmx512m")).contains("all ran");
  }

  @Test
  void workThatHasPassedACollectionIsStillStoppedBeforeTheHeapIsFull() throws IOException {
    assertThat(outputOf(LateHoarder.class, "-Xms512m", "-Xmx512m")).contains("stopped in time");
  }

  @Test
  void norDoesALargeYoungGenerationHideWhatWorkKeeps() throws IOException {
    assertThat(outputOf(YoungHoarder.class, "-Xms512m", "-Xmx512m", "-Xmn232m"))
        .contains("stopped with a third of the heap to spare");
  }

  @Test
  void aNodeThatEndsFirstCondemnsTheRunThatWasFillingItsHeap() throws IOException {
    assertThat(outputOf(GreedyNeighbour.class, "-Xmx128m"))
        .containsSubsequence("condemned method 7 of glutton", "The node ends")
        .doesNotContain("went on");
  }

  @Test
  void aNodeThatEndsFirstBlamesTheRunThatMayHaveLeakedAndWaitsForThatToBeTold() throws IOException {
    assertThat(outputOf(EarlierLeak.class, "-Xmx128m"))
        .containsSubsequence("blamed", "The node ends", "waited");
  }

  @Test
  void anErrorThatTheApplicationLogsEndsNoNode() throws IOException {
    assertThat(outputOf(LoggingApplication.class, "-Xmx128m"))
        .contains("went on")
        .doesNotContain("The node ends");
  }

  @Test
  @ExpectedToFail("E10")
  void norDoesOneThatEndsAThreadOfItsOwn() throws IOException {
    assertThat(outputOf(DyingThread.class, "-Xmx128m")).contains("went on");
  }

  @Test
  void hostsAreToldWhatAWholeCollectionLeavesBeyondThreeFifthsOfTheHeap() throws IOException {
    assertThat(outputOf(CrowdedHeap.class, "-Xmx200m"))
        .containsSubsequence("roomy: 0 MiB", "crowded: 1");
  }

  @Test
  void aStaticFieldThatFillsTheHeapIsNamed() throws IOException {
    assertThat(outputOf(StaticLeak.class, "-Xmx128m"))
        .contains("The static field dev.tern.server.guard.Habit$Cache.ENTRIES holds about");
  }

  @Test
  @ExpectedToFail("E24")
  void andEndsNoNode() throws IOException {
    assertThat(outputOf(EndlessLeak.class, "-Xmx128m")).contains("went on");
  }

  private static String outputOf(Class<?> main, String... heap) throws IOException {
    List<String> command = new ArrayList<>(JvmOptions.recommended());
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(heap));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    Process program = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(program.getInputStream().readAllBytes(), UTF_8);
  }

  /** Keeps half of the heap, and then about 15 MiB more than three fifths. */
  static final class CrowdedHeap {
    private static final List<byte[]> KEPT = new ArrayList<>();

    static void main() {
      HeapPressure pressure = new HeapPressure();
      for (int mib : new int[] {100, 131}) {
        while (KEPT.size() < mib * 256) {
          KEPT.add(new byte[4096 - 16]);
        }
        System.gc();

        System.out.println(
            (mib == 100 ? "roomy: " : "crowded: ") + (pressure.takeExcessBytes() >> 20) + " MiB");
      }
    }
  }

  /** Runs that copy a state of 16 MiB again and again, and keep one copy. */
  static final class LargeGarbage {
    private static final List<byte[]> KEPT = new ArrayList<>();

    static void main() {
      OutOfMemoryExit.install();
      while (KEPT.size() < 200 * 256) {
        KEPT.add(new byte[4096]);
      }
      for (int run = 0; run < 20; run++) {
        ActorThread thread = ActorThread.enter(new ActorCode("a test", null, 60_000), 0, null);
        for (int copy = 0; copy < 40; copy++) {
          KEPT.set(0, new byte[16 << 20]);
          RunChecks.pollInLoop();
        }
        thread.exit();
      }
      System.out.println("all ran");
    }
  }

  /** Each page lives long enough to be promoted. */
  static final class PagedWork {
    static void main() throws Exception {
      printResultOf(PagedWork::report);
    }

    private static String report() {
      for (int page = 0; page < 60; page++) {
        keepRows(80 * 8192);
      }
      return "all ran";
    }
  }

  private static void keepRows(int count) {
    List<byte[]> rows = new ArrayList<>();
    while (rows.size() < count) {
      rows.add(new byte[108]);
      RunChecks.pollInLoop();
    }
  }

  /** It makes pages until their garbage has earned a whole collection, and then keeps all. */
  static final class LateHoarder {
    static void main() throws Exception {
      printResultOf(LateHoarder::work);
    }

    private static String work() {
      for (int page = 0; page < 60 && wholeCollections() == 0; page++) {
        keepRows(80 * 8192);
        BlockingRun.checkMemory();
      }
      List<byte[]> kept = new ArrayList<>();
      try {
        while (!HeapReserve.reserveSpent()) {
          kept.add(new byte[64 << 10]);
          BlockingRun.checkMemory();
        }
        return "spent the reserve on " + kept.size() + " arrays";
      } catch (RunStopped _) {
        return HeapReserve.reserveSpent() ? "stopped late" : "stopped in time";
      }
    }

    private static long wholeCollections() {
      return ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(it -> it.getName().equals("G1 Old Generation"))
          .mapToLong(GarbageCollectorMXBean::getCollectionCount)
          .sum();
    }
  }

  /** Only the second collection of its young generation would show it to be over its budget. */
  static final class YoungHoarder {
    static void main() throws Exception {
      printResultOf(YoungHoarder::work);
    }

    private static String work() {
      List<byte[]> kept = new ArrayList<>();
      try {
        while (kept.size() < 512 * 16 * 2 / 3) {
          kept.add(new byte[64 << 10]);
          BlockingRun.checkMemory();
        }
        return "kept two thirds of the heap";
      } catch (RunStopped _) {
        return "stopped with a third of the heap to spare";
      }
    }
  }

  private static void printResultOf(Callable<String> work) throws Exception {
    OutOfMemoryExit.install();
    ClassLoader loader = FullHeapTest.class.getClassLoader();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      System.out.println(
          threads.submit(() -> BlockingRun.call(work, null, loader, 60_000, 0)).get());
    }
  }

  /** The error is logged while a run, stopped for memory, has not ended. */
  static final class GreedyNeighbour {
    static void main() {
      OutOfMemoryExit.install();
      // The watchdog would tell of the run too, but only later, and on its own thread.
      Thread main = Thread.currentThread();
      Watchdog.whenUnstoppable(
          run -> {
            if (Thread.currentThread().equals(main)) {
              System.out.println("condemned method " + run.method() + " of " + run.actor().key());
            }
          });
      ActorCode code = new ActorCode("a test", WrappedMemoryErrorTest.typeThat(_ -> null), 60_000);
      Context context = WrappedMemoryErrorTest.fake(Context.class, _ -> "glutton");
      ActorThread thread = ActorThread.enter(code, 7, context);
      thread.stop(thread.run(), new RunStopped(RunStopped.Kind.MEMORY));
      LoggerFactory.getLogger("a loop").error("failed", new OutOfMemoryError("Java heap space"));
      System.out.println("went on");
    }
  }

  /** The heap is found full after the run that filled it has ended. */
  static final class EarlierLeak {
    private static long blamedAtNanos;

    /** It is printed just before the process ends. */
    private static final class LastError extends OutOfMemoryError {
      private static final long serialVersionUID = 1;

      @Override
      public void printStackTrace() {
        System.err.println(System.nanoTime() - blamedAtNanos > 250_000_000 ? "waited" : "hurried");
      }
    }

    static void main() {
      OutOfMemoryExit.install();
      OutOfMemoryExit.beforeEnding(
          () -> {
            System.out.println("blamed");
            blamedAtNanos = System.nanoTime();
            return true;
          });
      OutOfMemoryExit.exit(new LastError());
    }
  }

  /** It logs in a run, in blocking work, and on a thread of its own. */
  static final class LoggingApplication {
    static void main() throws Exception {
      OutOfMemoryExit.install();
      ActorThread thread = ActorThread.enter(new ActorCode("a test", null, 60_000), 0, null);
      Habit.LOG_A_MEMORY_ERROR.run();
      thread.exit();
      BlockingRun.call(
          Executors.callable(Habit.LOG_A_MEMORY_ERROR),
          null,
          Habit.class.getClassLoader(),
          60_000,
          0);
      WatchdogTest.woven(WatchdogTest.newLoader(), Habit.LOG_A_MEMORY_ERROR).run();
      System.out.println("went on");
    }
  }

  /** Its error takes no memory. */
  static final class DyingThread {
    static void main() throws Exception {
      OutOfMemoryExit.install();
      Runnable work = WatchdogTest.woven(WatchdogTest.newLoader(), Habit.ASK_FOR_TOO_LONG_A_STRING);
      Thread.ofPlatform().start(work).join();
      System.out.println("went on");
    }
  }

  static final class StaticLeak {
    static void main() throws Exception {
      OutOfMemoryExit.install();
      Runnable leak = WatchdogTest.woven(WatchdogTest.newLoader(), Habit.CACHE_A_MEBIBYTE);
      for (int i = 0; i < 70; i++) {
        leak.run();
      }
      System.gc();
      new StaticFields().check();
    }
  }

  /** It keeps more than the heap holds, a little at a time. */
  static final class EndlessLeak {
    static void main() throws Exception {
      OutOfMemoryExit.install();
      Runnable leak = WatchdogTest.woven(WatchdogTest.newLoader(), Habit.CACHE_A_MEBIBYTE);
      for (int i = 0; i < 200; i++) {
        leak.run();
      }
      System.out.println("went on");
    }
  }

  /** A program that fills its own heap, and has not installed {@link OutOfMemoryExit}. */
  static final class Embedding {
    private static final List<byte[]> KEPT = new ArrayList<>();

    static void main() {
      // Starts the watchdog while there is memory to do it with.
      ActorThread.enter(new ActorCode("a test", null, 60_000), 0, null).exit();
      while (HeapReserve.bytes() >= HeapReserve.FULL_BYTES - (2 << 20) || !HeapReserve.isFull()) {
        KEPT.add(new byte[4096]);
        if (KEPT.size() % 128 == 0 && KEPT.size() > 80 * 256) {
          // Only a collection shows what is kept, and the JVM's own may come when no room is left.
          System.gc();
        }
      }
      ActorThread thread = ActorThread.enter(new ActorCode("a test", null, 60_000), 0, null);
      thread.ranOut(new OutOfMemoryError("Java heap space"));
      try {
        thread.exit();
        System.out.println("not stopped, with " + KEPT.size() + " arrays kept");
      } catch (RunStopped e) {
        System.out.println("stopped for " + e.kind());
      }
    }
  }
}
