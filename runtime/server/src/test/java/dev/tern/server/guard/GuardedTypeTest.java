package dev.tern.server.guard;

import static dev.tern.server.guard.WrappedMemoryErrorTest.fake;
import static dev.tern.server.guard.WrappedMemoryErrorTest.typeThat;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.TaskContext;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.TaskHooks;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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

  @Test
  void aHookThatSpinsOnALargeStateIsStoppedBeforeItsShardsMove() {
    Load load = load(0);

    assertThat(load.stopped()).isTrue();
    assertThat(load.tookMs()).isLessThan(640);
  }

  @Test
  void aLargeStateThatIsSlowToReadStillLoads() {
    assertThat(load(7000)).isEqualTo(new Load(false, 700));
  }

  @Test
  @ExpectedToFail("E17")
  void butHoldsItsLoopForNoLongerThanThatMayBeSilent() {
    assertThat(load(7000).tookMs()).isLessThan(640);
  }

  private record Load(boolean stopped, long tookMs) {}

  /** It gives its watchdog a tick for each 5 ms that it computes, so busy cores change no count. */
  private static Load load(int bytesPerTick) {
    return CompletableFuture.supplyAsync(() -> loadHere(bytesPerTick), Thread.ofPlatform()::start)
        .join();
  }

  private static Load loadHere(int bytesPerTick) {
    ActorThread self = ActorThread.enter(new ActorCode("a test", null, 60_000), 0, null);
    self.exit();
    Watchdog watchdog = Watchdog.takeOver(self);
    Input state = new Input(new byte[140 * 7000]);
    long[] tookMs = {0};
    var type =
        new GuardedType<>(
            typeThat(
                _ -> {
                  while (state.remaining() > 0) {
                    long untilNanos = self.cpuNanos() + 5_000_000;
                    while (self.cpuNanos() < untilNanos) {
                      RunChecks.poll();
                    }
                    state.skip(bytesPerTick);
                    tookMs[0] += 5;
                    watchdog.tick(tookMs[0] * 1_000_000);
                  }
                  return "loaded";
                }),
            400);
    try {
      type.readState(state);
      return new Load(false, tookMs[0]);
    } catch (RunStopped _) {
      return new Load(true, tookMs[0]);
    }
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
    TaskContext task = new GuardedTask(new ActorCode("a test", null, 60_000), 1, bare).context();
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

  @Test
  void guardedWorkKeepsTheTypeThatTheCompilerGaveIt() {
    List<Object> given = new ArrayList<>();
    TaskContext bare =
        (TaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TaskContext.class},
                (_, _, arguments) -> {
                  given.addAll(arguments == null ? List.of() : List.of(arguments));
                  return new CompletableFuture<>();
                });
    TaskContext task = new GuardedTask(new ActorCode("a test", null, 60_000), 1, bare).context();

    var _ = task.blocking(TaskHooks.typed(() -> "", "Ljava/lang/String;"));

    assertThat(TaskHooks.KnownWork.of((Callable<?>) given.getFirst()).signature())
        .isEqualTo("Ljava/lang/String;");
  }
}
