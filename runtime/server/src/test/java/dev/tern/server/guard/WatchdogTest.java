package dev.tern.server.guard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.RunStopped.Kind;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Method;
import java.net.URL;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchdogTest {
  private static final ActorCode CODE = new ActorCode("a test", null, 50);

  @ParameterizedTest
  @CsvSource({
    "LOOP, SPINNING",
    "LOOP_THAT_CATCHES, SPINNING",
    "RECURSION, SPINNING",
    "SLEEP, BLOCKED",
    "SLEEP_THAT_CATCHES, BLOCKED",
    "SLEEP_THAT_SWALLOWS, BLOCKED",
    "JOIN, BLOCKED",
    "JOIN_THAT_CATCHES, BLOCKED"
  })
  void wovenCodeIsStoppedWhateverItCatches(String name, Kind kind)
      throws IOException, ReflectiveOperationException {
    try (var loader = newLoader()) {
      assertStopped(woven(loader, Runaway.valueOf(name)), kind);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LOOP, SPINNING",
    "REGEX, SPINNING",
    "JOIN, BLOCKED",
    "LOCK, BLOCKED",
    "SOCKET, BLOCKED"
  })
  void codeWithoutChecksIsStoppedByForce(Runaway code, Kind kind) {
    for (int i = 0; i < 3; i++) {
      assertStopped(code, kind);
    }
  }

  /** By the thread's own time, which busy cores do not stretch. A call is in doubt after 1.5 s. */
  @Test
  void aSpinIsOverInTimeForItsCallToBeAnswered() throws IOException, ReflectiveOperationException {
    ActorCode byDefault = new ActorCode("a test", null, 400);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    try (var loader = newLoader()) {
      Runnable spin = woven(loader, Runaway.LOOP_THAT_CATCHES);
      long beganNanos = threads.getCurrentThreadCpuTime();

      assertThatExceptionOfType(RunStopped.class).isThrownBy(() -> run(byDefault, spin));

      assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - beganNanos))
          .isLessThan(Duration.ofMillis(1500));
    }
  }

  /** By the watchdog's ticks, which the test gives. These get the limit, and time to clean up. */
  @ParameterizedTest
  @EnumSource(names = {"SLEEP", "SLEEP_THAT_CATCHES", "JOIN", "JOIN_THAT_CATCHES"})
  void aWaitIsOverBeforeItsShardsMove(Runaway code)
      throws IOException, ReflectiveOperationException {
    try (var loader = newLoader()) {
      TickedRun run = TickedRun.start(400, woven(loader, code));

      assertThat(run.tickUntil(run::isOver)).isBetween(300L, 600L);
      assertThat(run.thrown()).isInstanceOf(RunStopped.class);
    }
  }

  /** Force may miss a thread that has just been woken, and then tries again. */
  @ParameterizedTest
  @EnumSource(names = {"JOIN", "LOCK"})
  void aWaitThatNeedsForceIsOverBeforeItsShardsMove(Runaway code) {
    TickedRun run = TickedRun.start(400, code);

    assertThat(run.tickUntil(run::isOver)).isBetween(300L, 600L);
    assertThat(run.thrown()).isInstanceOf(RunStopped.class);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = ".*_IN_POOL")
  void aStoppedRunGivesBackWhatItHolds(Habit code)
      throws IOException, ReflectiveOperationException {
    try (var loader = newLoader()) {
      Runnable sound = woven(loader, Habit.NEED_THE_POOL);
      sound.run();
      assertStopped(woven(loader, code));

      sound.run();
    }
  }

  @Test
  @ExpectedToFail("E15")
  void soDoesOneThatIsStoppedForMemory() throws Exception {
    try (var loader = newLoader()) {
      Runnable greedy = () -> requireNonNull(ActorThread.current()).stopForMemory();
      Method inPool = loader.loadClass(Habit.class.getName()).getMethod("inPool", Runnable.class);
      TickedRun.start(400, (Runnable) inPool.invoke(null, greedy)).join();

      assertThatNoException().isThrownBy(woven(loader, Habit.NEED_THE_POOL)::run);
    }
  }

  @Test
  void aSlowInitializerCostsItsRunNothing() throws IOException, ReflectiveOperationException {
    try (var loader = newLoader()) {
      run(woven(loader, FirstUse.OF_A_SLOW_CLASS));
    }
  }

  @Test
  void aWaitForTheInitializerOfAnotherThreadCostsItsRunNothing() throws Exception {
    try (var loader = newLoader()) {
      Runnable use = woven(loader, FirstUse.OF_A_SLOW_CLASS_BY_NAME);
      Thread other = Thread.ofPlatform().start(use);
      while (other.isAlive() && other.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }

      run(use);
    }
  }

  @Test
  void aClassThatAStoppedRunIsTheFirstToUseCanStillBeUsed()
      throws IOException, ReflectiveOperationException {
    try (var loader = newLoader()) {
      Runnable stopped = woven(loader, FirstUse.AFTER_A_STOP);
      assertThatExceptionOfType(RunStopped.class).isThrownBy(() -> run(stopped));

      run(woven(loader, FirstUse.OF_A_SLOW_CLASS));
    }
  }

  @Test
  void anInitializerThatNeverEndsIsStopped() throws IOException, ReflectiveOperationException {
    try (var loader = newLoader()) {
      Runnable endless = woven(loader, FirstUse.OF_AN_ENDLESS_CLASS);
      assertThatExceptionOfType(RunStopped.class).isThrownBy(() -> run(endless));

      assertStopped(woven(loader, Runaway.LOOP), Kind.SPINNING);
    }
  }

  /** Even with a quarter of the default limit. */
  @Test
  @ExpectedToFail("E14")
  void andIsOverBeforeItsShardsMove() throws IOException, ReflectiveOperationException {
    try (var loader = newLoader()) {
      TickedRun run = TickedRun.start(100, woven(loader, FirstUse.OF_AN_ENDLESS_CLASS));

      assertThat(run.tickUntil(run::isOver)).isLessThanOrEqualTo(600L);
    }
  }

  /** The test gives the ticks, for twice as long as a run's own initializer may take. */
  @Test
  @ExpectedToFail("E51")
  void aWaitForOneThatTheApplicationsOwnThreadBeganIsStoppedToo() throws Exception {
    try (var loader = newLoader()) {
      Runnable use = woven(loader, FirstUse.OF_AN_ENDLESS_CLASS_BY_NAME);
      Thread other = Thread.ofPlatform().start(new FutureTask<>(use, 0));
      awaitFrame(other, "nap");
      CompletableFuture<ActorThread> watched = new CompletableFuture<>();
      CompletableFuture<Watchdog> watchdog = new CompletableFuture<>();
      Runnable ticked =
          () -> {
            run(
                new ActorCode("a test", null, 60_000),
                () -> watched.complete(ActorThread.current()));
            watchdog.complete(Watchdog.takeOver(watched.join()));
            run(use);
          };
      Thread loop = Thread.ofPlatform().start(new FutureTask<>(ticked, 0));
      var _ = watchdog.join();
      awaitFrame(loop, "forName0");

      for (long ms = 5; ms <= 2500; ms += 5) {
        watchdog.join().tick(ms * 1_000_000);
      }
      RunStopped stop = watched.join().stop();
      other.interrupt();
      loop.join();

      assertThat(stop).isNotNull();
    }
  }

  @Test
  void shortRunsAreNotAddedUp() {
    for (int i = 0; i < 300; i++) {
      run(
          () -> {
            long startNanos = System.nanoTime();
            while (System.nanoTime() - startNanos < 1_000_000) {
              Thread.onSpinWait();
            }
          });
    }
  }

  @Test
  void anInterruptThatTheCodeSetsDoesNotOutliveItsRun() {
    run(() -> Thread.currentThread().interrupt());

    assertThat(Thread.interrupted()).isFalse();
  }

  static WeavingLoader newLoader() {
    URL classes = Runaway.class.getProtectionDomain().getCodeSource().getLocation();
    return new WeavingLoader(List.of(), List.of(classes), WatchdogTest.class.getClassLoader());
  }

  static Runnable woven(WeavingLoader loader, Enum<?> code) throws ReflectiveOperationException {
    return (Runnable)
        loader.loadClass(code.getDeclaringClass().getName()).getField(code.name()).get(null);
  }

  private static void awaitFrame(Thread thread, String method) throws InterruptedException {
    while (Arrays.stream(thread.getStackTrace())
        .noneMatch(it -> it.getMethodName().equals(method))) {
      Thread.sleep(1);
    }
  }

  private static void assertStopped(Runnable code) {
    assertThatExceptionOfType(RunStopped.class).isThrownBy(() -> run(code));
  }

  private static void assertStopped(Runnable code, Kind kind) {
    assertThatExceptionOfType(RunStopped.class)
        .isThrownBy(() -> run(code))
        .matches(stop -> stop.kind() == kind)
        .withStackTraceContaining("Runaway.");
    assertThat(Thread.interrupted()).isFalse();
    run(RunChecks::poll);
  }

  private static void run(Runnable code) {
    run(CODE, code);
  }

  static void run(ActorCode kind, Runnable code) {
    ActorThread thread = ActorThread.enter(kind, 0, null);
    try {
      code.run();
    } finally {
      thread.exit();
    }
  }
}
