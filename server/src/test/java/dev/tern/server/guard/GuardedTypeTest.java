package dev.tern.server.guard;

import static dev.tern.server.guard.WrappedMemoryErrorTest.fake;
import static dev.tern.server.guard.WrappedMemoryErrorTest.typeThat;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tern.api.TaskContext;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.RunStopped;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class GuardedTypeTest {
  @ParameterizedTest
  @CsvSource({"100, 60000", "1000000, 240000"})
  void onlyALargeStateHasLongerToLoad(int bytes, long limitMs) {
    var type =
        new GuardedType<>(
            typeThat(_ -> requireNonNull(ActorThread.current()).target().code().limitMs()), 60_000);

    Object limitInForceMs = type.readState(new Input(new byte[bytes]));

    assertThat(limitInForceMs).isEqualTo(limitMs);
  }

  /** By the thread's own time, which busy cores do not stretch. */
  @Test
  @ExpectedToFail("E17")
  void aHookThatSpinsOnALargeStateIsStoppedBeforeItsShardsMove() {
    var type =
        new GuardedType<>(
            typeThat(
                _ -> {
                  while (true) {
                    RunChecks.poll();
                  }
                }),
            400);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long beganNanos = threads.getCurrentThreadCpuTime();

    assertThatExceptionOfType(RunStopped.class)
        .isThrownBy(() -> type.readState(new Input(new byte[1_000_000])));

    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - beganNanos))
        .isLessThan(Duration.ofMillis(640));
  }

  @Test
  @SuppressWarnings("NullAway") // The request is never looked at.
  void aTaskCannotUseItsContextOnAnotherThread() {
    List<String> reached = new ArrayList<>();
    TaskContext bare =
        fake(
            TaskContext.class,
            method -> {
              reached.add(method);
              return null;
            });
    TaskContext task = new GuardedTask(new ActorCode("a test", null, 60_000), 1, bare);
    List<Runnable> uses =
        List.of(
            () -> task.call(null, _ -> {}),
            () -> task.inquire("receipt", _ -> {}),
            () -> task.blocking(() -> "").cancel(false),
            task::random,
            task::mintKey);

    for (Runnable use : uses) {
      Throwable thrown =
          CompletableFuture.runAsync(use, Thread.ofPlatform()::start).handle((_, e) -> e).join();
      assertThat(thrown).hasMessageContaining("context.blocking");
    }
    assertThat(reached).isEmpty();
  }
}
