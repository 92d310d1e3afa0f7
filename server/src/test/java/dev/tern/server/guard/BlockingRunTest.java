package dev.tern.server.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.RunStopped;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class BlockingRunTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final long NO_LIMIT_MS = Long.MAX_VALUE;

  private volatile boolean over;

  @AfterEach
  void endTheSpins() {
    over = true;
  }

  @Test
  void workThatSpinsOnEveryCoreHoldsUpNoOtherWork() throws InterruptedException {
    onEveryCore(this::spin);
    onEveryCore(this::spin);

    for (int i = 0; i < 10; i++) {
      CompletableFuture<Object> fromALoop =
          CompletableFuture.supplyAsync(
                  () -> start(() -> "done", NO_LIMIT_MS), Thread.ofPlatform()::start)
              .join();
      assertThat(fromALoop).succeedsWithin(PATIENCE).isEqualTo("done");
    }
  }

  /** As the JDK's own code does. */
  @Test
  void workThatSpinsWhereNoCheckIsWovenHoldsUpNoOtherWork() throws InterruptedException {
    onEveryCore(this::spinUnchecked);

    assertThat(start(() -> "done", NO_LIMIT_MS)).succeedsWithin(PATIENCE);
  }

  /** The runs are only counted, as each is once it has kept its carrier for a turn. */
  @Test
  @ExpectedToFail("E5")
  void fiveSuchRunsForEachCoreLeaveOtherWorkACarrier() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int runs = 5 * Runtime.getRuntime().availableProcessors();

    SpareCarriers.countKept(runs);
    int carriers = scheduler.getParallelism();
    SpareCarriers.countKept(-runs);

    assertThat(carriers).isGreaterThan(runs);
  }

  /** Busy cores may hold up some of the stops, but not all. */
  @Test
  void workThatSpinsPastItsLimitWhereNoCheckIsWovenIsStopped() {
    assertThat(Stream.generate(this::timeToStop).limit(30).anyMatch(it -> it.toMillis() < 1000))
        .as("a stop within a second")
        .isTrue();
  }

  @Test
  void soIsARegularExpressionOnEachOfSeveralThreads() {
    Callable<Object> regex = Executors.callable(Runaway.REGEX);
    var all = Stream.generate(() -> start(regex, 100)).limit(6).toList();

    assertThat(all)
        .allSatisfy(it -> assertThat(it).succeedsWithin(PATIENCE).isInstanceOf(RunStopped.class));
  }

  @Test
  void butASortThatIsUnderWayAtTheLimitMayEnd() {
    List<Integer> shared = IntStream.range(0, 50_000).boxed().collect(Collectors.toList());
    Callable<Object> sorting =
        () -> {
          long untilNanos = System.nanoTime() + 1_500_000_000;
          for (int factor = 1; System.nanoTime() < untilNanos; factor += 1_234_567_890) {
            int by = factor;
            shared.sort(Comparator.comparingInt(it -> it * by));
          }
          return new HashSet<>(shared).size();
        };

    assertThat(start(sorting, 100, 3_600_000)).succeedsWithin(PATIENCE).isEqualTo(50_000);
  }

  /** Two sorted halves are merged, and the comparator spins in the middle of that. */
  @Test
  @ExpectedToFail("E92")
  void aStopInItsComparatorLeavesASharedListItsElements() {
    List<Integer> shared =
        IntStream.range(0, 200)
            .map(i -> i % 100 * 2 + i / 100)
            .boxed()
            .collect(Collectors.toList());
    Comparator<Integer> spinning =
        (a, b) -> {
          if (a == 101 && b == 100) {
            var _ = spin();
          }
          return Integer.compare(a, b);
        };

    var end = start(Executors.callable(() -> shared.sort(spinning)), 100, 3_600_000);

    assertThat(end).succeedsWithin(PATIENCE).isInstanceOf(RunStopped.class);
    assertThat(shared.stream().distinct().count()).isEqualTo(200);
  }

  @Test
  void workThatSpinsPastItsLimitIsStopped() {
    assertThat(start(this::spin, 100)).succeedsWithin(PATIENCE).isInstanceOf(RunStopped.class);
  }

  @Test
  void workThatWaitsPastItsLimitIsInterrupted() {
    assertThat(start(() -> new CountDownLatch(1).await(1, TimeUnit.HOURS), 100))
        .succeedsWithin(PATIENCE)
        .isInstanceOf(InterruptedException.class);
  }

  private static void onEveryCore(Callable<Object> work) throws InterruptedException {
    int cores = Runtime.getRuntime().availableProcessors();
    CountDownLatch begun = new CountDownLatch(cores);
    for (int i = 0; i < cores; i++) {
      Callable<Object> counted =
          () -> {
            begun.countDown();
            return work.call();
          };
      var _ = start(counted, NO_LIMIT_MS);
    }
    assertThat(begun.await(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
  }

  private Duration timeToStop() {
    long beganNanos = System.nanoTime();
    assertThat(start(this::spinUnchecked, 100))
        .succeedsWithin(PATIENCE)
        .isInstanceOf(RunStopped.class);
    return Duration.ofNanos(System.nanoTime() - beganNanos);
  }

  private Object spin() {
    while (!over) {
      RunChecks.pollInLoop();
    }
    return "over";
  }

  private Object spinUnchecked() {
    while (!over) {
      Thread.onSpinWait();
    }
    return "over";
  }

  /** Comes to the work's result, or to what it threw. */
  private static CompletableFuture<Object> start(Callable<Object> work, long limitMs) {
    return start(work, limitMs, 0);
  }

  private static CompletableFuture<Object> start(
      Callable<Object> work, long limitMs, long graceMs) {
    CompletableFuture<Object> end = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            end.complete(BlockingRun.call(work, limitMs, graceMs));
          } catch (Throwable e) {
            end.complete(e);
          }
        });
    return end;
  }
}
