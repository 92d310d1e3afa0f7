package dev.tern.server.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tern.api.spi.RunStopped;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs that the watchdog could overlook. Each has a limit of 50 ms, and is given five seconds. */
class UnwatchedRunTest {
  private static final ActorCode CODE = new ActorCode("a test", null, 50);
  private volatile boolean over;

  @Test
  void anUpdateThatSpinsInASequencersStintIsStopped() throws InterruptedException {
    try (Transport transport = Transport.client(TransportSettings.of("tern", "here"))) {
      // As Stint.start does.
      Consumer<Runnable> asStint =
          run ->
              transport
                  .endpoint(0)
                  .offloadSteps(
                      () -> {
                        run.run();
                        return false;
                      });

      assertThat(isStopped(asStint, this::spin)).isTrue();
    }
  }

  @Test
  void aRetrialHasItsFullTimeWhateverWasStoppedBefore() {
    try (Transport transport = Transport.client(TransportSettings.of("tern", "here"))) {
      Endpoint loop = transport.endpoint(0);
      for (int i = 0; i < 3; i++) {
        CompletableFuture<Throwable> thrown = new CompletableFuture<>();
        loop.offloadRetrial(
            () -> !thrown.complete(catchThrowable(() -> WatchdogTest.run(CODE, Runaway.SLEEP))));

        assertThat(thrown.join())
            .isInstanceOfSatisfying(RunStopped.class, it -> assertThat(it.cutShort()).isFalse());
      }
    }
  }

  @Test
  void aMethodOfTheGameThatIsCalledLoadClassIsStopped() throws InterruptedException {
    assertThat(isStopped(Thread.ofPlatform().daemon()::start, this::loadClass)).isTrue();
  }

  /** A pipe that nobody writes to stands in for a file on a mount that hangs. */
  @Test
  void aRunThatWaitsToOpenAFileIsNoticed(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve("pipe");
    new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
    Runnable read =
        () -> {
          try {
            var _ = Files.readString(pipe);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };

    boolean stopped = isStopped(Thread.ofPlatform().daemon()::start, read);
    Files.writeString(pipe, "");

    assertThat(stopped).isTrue();
  }

  private void loadClass() {
    spin();
  }

  private void spin() {
    while (!over) {
      RunChecks.pollInLoop();
    }
  }

  /** Whether the watchdog judged the run, even if it could not end it. */
  private boolean isStopped(Consumer<Runnable> starter, Runnable code) throws InterruptedException {
    CompletableFuture<ActorThread> entered = new CompletableFuture<>();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    starter.accept(
        () -> {
          ActorThread thread = ActorThread.enter(CODE, 0, null);
          entered.complete(thread);
          try {
            try {
              code.run();
            } finally {
              thread.exit();
            }
          } catch (RuntimeException | Error e) {
            ended.complete(true);
          }
        });
    boolean stopped =
        ended.completeOnTimeout(false, 5, TimeUnit.SECONDS).join() || entered.join().stop() != null;
    over = true;
    Thread.sleep(Duration.ofMillis(100));
    return stopped;
  }
}
