package dev.tern.server.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.RunStopped;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** Work that starts or ends must share no lock with the thread that makes the spins give way. */
  @Test
  void norWhileOtherWorkStartsAndEndsAllTheTime() {
    for (int round = 0; round < 30; round++) {
      AtomicBoolean roundOver = new AtomicBoolean();
      Callable<Object> spin =
          () -> {
            while (!roundOver.get() && !over) {
              RunChecks.pollInLoop();
            }
            return "over";
          };
      Callable<Object> wait = () -> new CountDownLatch(1).await(100, TimeUnit.MILLISECONDS);
      int spinsFrom = 5000 - 2 * Runtime.getRuntime().availableProcessors();
      for (int i = 0; i < 5000; i++) {
        var _ = start(i < spinsFrom ? wait : spin, NO_LIMIT_MS);
      }
      assertThat(start(wait, NO_LIMIT_MS)).succeedsWithin(PATIENCE);
      roundOver.set(true);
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
  void fiveSuchRunsForEachCoreLeaveOtherWorkACarrier() {
    assertACarrierIsLeft(5);
  }

  /** Runs that first wait have all begun by the time that any spins. */
  @Test
  @ExpectedToFail("E5")
  void soDoTenThatHaveBegunTogether() {
    assertACarrierIsLeft(10);
  }

  @Test
  void aFloodOfSuchWorkHoldsUpOnlyItsOwnKind() {
    for (int i = 0; i < 20 * Runtime.getRuntime().availableProcessors(); i++) {
      var _ = start(this::spinUnchecked, NO_LIMIT_MS);
    }

    assertThat(start(() -> "done", NO_LIMIT_MS)).succeedsWithin(PATIENCE);
  }

  private static void assertACarrierIsLeft(int runsForEachCore) {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int runs = runsForEachCore * Runtime.getRuntime().availableProcessors();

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
  void workThatIsOverdueInItsComparatorLeavesASharedListItsElements() {
    List<Integer> shared =
        IntStream.range(0, 200)
            .map(i -> i % 100 * 2 + i / 100)
            .boxed()
            .collect(Collectors.toList());
    Comparator<Integer> spinning =
        (a, b) -> {
          if (a == 101 && b == 100) {
            spinPastTheLimit(RunChecks::pollInLoop);
          }
          return Integer.compare(a, b);
        };

    var end = start(Executors.callable(() -> shared.sort(spinning)), 100, 3_600_000);

    assertThat(end).succeedsWithin(PATIENCE);
    assertThat(shared.stream().distinct().count()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "block, true", "method, true", "finally, true", "jdk, true",
    "block, false", "method, false", "finally, false", "jdk, false"
  })
  void noStopGivesUpALockInTheMiddleOfAChange(String lock, boolean checked) {
    long[] purses = {100, 0};
    Runnable transfer =
        () -> {
          purses[0] -= 30;
          spinPastTheLimit(checked ? RunChecks::pollInLoop : () -> {});
          purses[1] += 30;
        };
    Runnable locked =
        switch (lock) {
          case "block" -> () -> inBlock(transfer);
          case "method" -> () -> inMethod(transfer);
          case "finally" -> () -> inLock(transfer);
          default -> () -> Collections.synchronizedList(List.of(1)).forEach(_ -> transfer.run());
        };

    assertThat(start(Executors.callable(locked), 100)).succeedsWithin(PATIENCE);
    assertThat(purses).containsExactly(70, 30);
  }

  @Test
  void workThatWaitsUnderALockIsInterruptedAndSoMayUndoItsChange() {
    long[] purses = {100, 0};
    Callable<Object> transfer =
        () -> {
          synchronized (this) {
            purses[0] -= 30;
            try {
              Thread.sleep(20_000);
            } catch (InterruptedException e) {
              purses[0] += 30;
              throw e;
            }
            return purses[1] += 30;
          }
        };

    assertThat(start(transfer, 100))
        .succeedsWithin(PATIENCE)
        .isInstanceOf(InterruptedException.class);
    assertThat(purses).containsExactly(100, 0);
  }

  @Test
  void butTheWorkIsStoppedOnceItHasGivenUpTheLock() {
    Callable<Object> work =
        () -> {
          inLock(() -> spinPastTheLimit(RunChecks::pollInLoop));
          return spin();
        };

    assertThat(start(work, 100)).succeedsWithin(PATIENCE).isInstanceOf(RunStopped.class);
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

  /** Each tick past the limit interrupts. It meets the JDK seldom, so that force finds it. */
  private void spinPastTheLimit(Runnable check) {
    for (int ticks = 0; ticks < 20 && !over; ticks += Thread.interrupted() ? 1 : 0) {
      for (int i = 0; i < 10_000 && !over; i++) {
        check.run();
      }
    }
  }

  private void inBlock(Runnable change) {
    synchronized (this) {
      change.run();
    }
  }

  private synchronized void inMethod(Runnable change) {
    change.run();
  }

  private static void inLock(Runnable change) {
    Lock lock = new ReentrantLock();
    lock.lock();
    try {
      change.run();
    } finally {
      lock.unlock();
    }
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
            end.complete(
                BlockingRun.call(
                    work, null, BlockingRunTest.class.getClassLoader(), limitMs, graceMs));
          } catch (Throwable e) {
            end.complete(e);
          }
        });
    return end;
  }
}
