package dev.tern.server.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tern.api.spi.RunStopped;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A run wants a monitor that another thread holds. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MonitorWaitTest {
  private static final ActorCode HASTY = new ActorCode("a test", null, 50);
  private static final ActorCode PATIENT = new ActorCode("a test", null, 3_600_000);

  private final WeavingLoader loader = WatchdogTest.newLoader();
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private final List<String> told = new CopyOnWriteArrayList<>();
  private long count;

  @BeforeEach
  void listen() {
    Watchdog.whenUnstoppable(run -> told.add("condemned " + run.actor().key()));
    Watchdog.whenSuspected(run -> told.add("suspected " + run.actor().key()));
    Watchdog.whenFreed(run -> told.add("pardoned " + run.actor().key()));
  }

  @AfterEach
  void letGo() throws IOException {
    released.complete(true);
    Watchdog.whenUnstoppable(_ -> {});
    Watchdog.whenSuspected(_ -> {});
    Watchdog.whenFreed(_ -> {});
    loader.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"BLOCK", "METHOD", "STATIC_METHOD"})
  void inWovenCodeItIsStoppedAndALaterRunGetsIn(Locking way) throws Exception {
    var monitor = woven(way);
    hold(monitor);

    TickedRun run = TickedRun.start(400, () -> enter(monitor));
    run.tickUntil(run::isOver);

    assertThat(run.thrown()).isInstanceOf(RunStopped.class);
    released.complete(true);
    WatchdogTest.run(PATIENT, () -> enter(monitor));
    assertThat(count).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"BLOCK", "METHOD", "STATIC_METHOD"})
  void aRunThatIsStoppedWithinItLetsGo(Locking way) throws Exception {
    var monitor = woven(way);
    Runnable stopped = () -> monitor.accept(new CountDownLatch(0), Runaway.SLEEP);
    assertThatExceptionOfType(RunStopped.class).isThrownBy(() -> WatchdogTest.run(HASTY, stopped));

    Thread.ofPlatform().start(() -> WatchdogTest.run(PATIENT, () -> enter(monitor))).join();

    assertThat(count).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"BLOCK", "METHOD", "STATIC_METHOD"})
  void runsStillExcludeEachOther(Locking way) throws Exception {
    var monitor = woven(way);
    Runnable many =
        () -> {
          for (int i = 0; i < 2000; i++) {
            WatchdogTest.run(PATIENT, () -> enter(monitor));
          }
        };

    for (Thread each : Stream.generate(() -> Thread.ofPlatform().start(many)).limit(4).toList()) {
      each.join();
    }

    assertThat(count).isEqualTo(8000);
  }

  @Test
  void aThreadThatWaitsToBeNotifiedHoldsUpNoRun() throws Exception {
    var awaiting = woven(Locking.AWAIT_BLOCK);
    var monitor = woven(Locking.BLOCK);
    CountDownLatch entered = new CountDownLatch(1);
    Thread waiter = Thread.startVirtualThread(() -> awaiting.accept(entered, () -> {}));
    entered.await();

    WatchdogTest.run(PATIENT, () -> enter(monitor));

    waiter.join();
  }

  @Test
  @ExpectedToFail("E23")
  void elsewhereItIsStoppedTooAndCostsNoNode() throws Exception {
    hold(Locking.BLOCK);
    TickedRun run = TickedRun.start(400, () -> enter(Locking.BLOCK));
    run.tickUntil(() -> run.isOver() || !told.isEmpty());
    released.complete(true);
    run.join();

    assertThat(told).isEmpty();
    assertThat(run.thrown()).isInstanceOf(RunStopped.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 3000})
  void elsewhereItIsBannedBeforeItsShardsMoveWhateverItsLimit(long limitMs) throws Exception {
    hold(Locking.BLOCK);
    TickedRun run = TickedRun.start(limitMs, () -> enter(Locking.BLOCK));

    assertThat(run.tickUntil(() -> !told.isEmpty())).isLessThan(400);
    assertThat(told).containsExactly("suspected " + TickedRun.KEY);
  }

  @Test
  void theSuspicionIsRenewedUntilForceHasFailed() throws Exception {
    hold(Locking.BLOCK);
    TickedRun run = TickedRun.start(2500, () -> enter(Locking.BLOCK));

    run.tickUntil(() -> told.size() == 3);

    assertThat(told)
        .map(it -> it.split(" ", -1)[0])
        .containsExactly("suspected", "suspected", "condemned");
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 100, 200})
  void itIsPardonedIfItGetsInSoonEnoughToDoNoHarm(int ticks) throws Exception {
    hold(Locking.BLOCK);
    TickedRun run = TickedRun.start(400, () -> enter(Locking.BLOCK));
    for (int i = 0; i < ticks; i++) {
      run.tick();
    }

    released.complete(true);
    run.join();
    run.tick();

    assertThat(told)
        .containsExactly(
            "suspected " + TickedRun.KEY,
            (ticks < 200 ? "pardoned " : "condemned ") + TickedRun.KEY);
  }

  private void hold(BiConsumer<CountDownLatch, Runnable> monitor) throws InterruptedException {
    CountDownLatch entered = new CountDownLatch(1);
    Thread.startVirtualThread(() -> monitor.accept(entered, released::join));
    entered.await();
  }

  private void enter(BiConsumer<CountDownLatch, Runnable> monitor) {
    monitor.accept(new CountDownLatch(0), () -> count++);
  }

  @SuppressWarnings("unchecked")
  private BiConsumer<CountDownLatch, Runnable> woven(Locking way)
      throws ReflectiveOperationException {
    return (BiConsumer<CountDownLatch, Runnable>)
        loader.loadClass(Locking.class.getName()).getField(way.name()).get(null);
  }
}
