package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Store;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store that is slow is not one that hangs. */
final class StoreProbeTest {
  private static final long NEVER_MS = 3_600_000;

  private final VirtualLoop loop = new VirtualLoop();
  private final StoreProbe probe = new StoreProbe(loop, store());
  private long commitMs = 5;

  @Test
  void aStoreThatHasShownItselfSlowIsReadyUntilItHangs() {
    commitMs = 1800;
    var _ = isReadyAfterMs(0);

    assertThat(isReadyAfterMs(10_000)).isTrue();
    assertThat(isReadyAfterMs(100)).isTrue();
    assertThat(isReadyAfterMs(1000)).isTrue();

    commitMs = NEVER_MS;
    var _ = isReadyAfterMs(10_000);
    assertThat(isReadyAfterMs(10_000)).isFalse();
  }

  @Test
  void oneThatIsTooSlowIsUnreadyHoweverSeldomItIsAsked() {
    commitMs = 9500;
    for (int asked = 0; asked < 3; asked++) {
      assertThat(isReadyAfterMs(20_000)).isFalse();
    }

    commitMs = 5;
    assertThat(isReadyAfterMs(20_000)).isTrue();
  }

  @Test
  void oneThatWasQuickIsUnreadyAtTheFirstAsking() {
    assertThat(isReadyAfterMs(0)).isTrue();

    commitMs = NEVER_MS;

    assertThat(isReadyAfterMs(1000)).isFalse();
  }

  @Test
  @ExpectedToFail("K49")
  void noProbeFailsAsAnOverloadBegins() {
    commitMs = 1800;

    assertThat(isReadyAfterMs(0)).isTrue();
  }

  private boolean isReadyAfterMs(long ms) {
    loop.runForMs(ms);
    CompletableFuture<Boolean> answer = probe.answers();
    loop.runForMs(1200);
    return answer.resultNow();
  }

  @SuppressWarnings("unchecked") // The third argument of a commit.
  private Store store() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (store, method, arguments) ->
                switch (method.getName()) {
                  case "groups" -> 1;
                  case "commit" ->
                      loop.scheduleMs(
                          commitMs,
                          () ->
                              ((Consumer<Result<int[]>>) arguments[2])
                                  .accept(new Result.Ok<>(new int[0])));
                  default -> InvocationHandler.invokeDefault(store, method, arguments);
                });
  }

  private static final class VirtualLoop implements Loop {
    private record Due(long atNanos, Runnable task) {}

    private final Queue<Due> timers = new PriorityQueue<>(Comparator.comparingLong(Due::atNanos));
    private long nowNanos;

    void runForMs(long ms) {
      long endNanos = nowNanos + ms * 1_000_000;
      while (timers.peek() instanceof Due next && next.atNanos() <= endNanos) {
        nowNanos = timers.remove().atNanos();
        next.task().run();
      }
      nowNanos = endNanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      Due due = new Due(nowNanos + delayNanos, task);
      timers.add(due);
      return () -> timers.remove(due);
    }

    @Override
    public long nanos() {
      return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public RandomGenerator random() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long wallMs() {
      return millis();
    }
  }
}
