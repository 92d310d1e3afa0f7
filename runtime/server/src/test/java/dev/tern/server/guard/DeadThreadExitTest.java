package dev.tern.server.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

class DeadThreadExitTest {
  @Test
  void aProcessEndsWithItsLoopThoughNothingCanBeLogged() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process program =
        new ProcessBuilder(
                java, "-cp", System.getProperty("java.class.path"), BrokenLog.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(program.getInputStream().readAllBytes(), UTF_8))
        .containsSubsequence("outlived a helper", "The node ends", "tern-loop-0");
    assertThat(program.waitFor()).isEqualTo(DeadThreadExit.EXIT_CODE);
  }

  /** Each attempt to log an exception throws, as when a class of the log could not initialize. */
  static final class BrokenLog extends TurboFilter {
    static void main() throws InterruptedException {
      OutOfMemoryExit.install();
      Endpoint loop =
          Transport.listening(TransportSettings.of("test", "east"), "127.0.0.1", 0).endpoint(0);
      Thread.ofPlatform().name("helper").start(BrokenLog::fail).join();
      System.out.println("outlived a helper");
      ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new BrokenLog());
      loop.execute(BrokenLog::fail);
      Thread.sleep(30_000);
    }

    private static void fail() {
      throw new IllegalStateException("a bug");
    }

    @Override
    public FilterReply decide(
        @Nullable Marker marker,
        Logger logger,
        Level level,
        @Nullable String format,
        Object @Nullable [] arguments,
        @Nullable Throwable thrown) {
      if (level.isGreaterOrEqual(Level.WARN)) {
        throw new NoClassDefFoundError("a class of the log");
      }
      return FilterReply.NEUTRAL;
    }
  }
}
