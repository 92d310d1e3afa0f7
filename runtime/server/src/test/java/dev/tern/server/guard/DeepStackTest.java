package dev.tern.server.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A woven check needs stack too, which a handler may not have. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeepStackTest {
  private static final ActorCode PATIENT = new ActorCode("a test", null, 3_600_000);

  @ParameterizedTest
  @EnumSource
  void anOverflowEndsItsRun(Recursion code) throws IOException, ReflectiveOperationException {
    try (var loader = WatchdogTest.newLoader()) {
      Runnable endless = WatchdogTest.woven(loader, code);
      for (int i = 0; i < 5; i++) {
        CompletableFuture<Throwable> thrown =
            CompletableFuture.runAsync(
                    () -> WatchdogTest.run(PATIENT, endless), Thread.ofPlatform().daemon()::start)
                .handle((_, e) -> e);

        assertThat(thrown.join()).hasCauseInstanceOf(StackOverflowError.class);
      }
    }
  }
}
