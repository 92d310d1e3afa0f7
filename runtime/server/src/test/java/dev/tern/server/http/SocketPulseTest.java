package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.caller.OpenWatch;
import dev.tern.core.port.Loop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a socket's watch of presence is told of its client's life. */
final class SocketPulseTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final OneTimerLoop loop = new OneTimerLoop();
  private final SocketPulse pulse = new SocketPulse(channel, loop);
  private final List<Long> signsMs = new ArrayList<>();

  SocketPulseTest() {
    pulse.ping();
  }

  @Test
  void aPongShowsLifeAsOfItsPingAndSilenceShowsNone() {
    pulse.heardPong();
    watch();

    loop.runTimer(3);
    assertThat(signsMs).containsExactly(0L);
    pulse.heardPong();
    pulse.heardPong();

    assertThat(signsMs).containsExactly(0L, 4000L, 12_000L);
    assertThat(channel.outboundMessages()).hasSize(3);
  }

  @Test
  void messagesShowLifeWhileAPingIsHeldUp() {
    pulse.heardPong();
    watch();
    loop.runTimer(1);

    pulse.heardMessage();
    loop.runTimer(2);

    assertThat(signsMs).containsExactly(0L, 4000L);
  }

  @Test
  void aSocketIsClosedAfterAMinuteOfSilence() {
    pulse.heardPong();
    watch();

    loop.runTimer(15);
    assertThat(channel.isOpen()).isTrue();
    loop.runTimer(2);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aClientThatHasNeverAnsweredAPingIsNotHeldToThem() {
    watch();

    loop.runTimer(100);

    assertThat(signsMs).isEmpty();
    assertThat(channel.isOpen()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4000, 8, 0", "50, 20, 0", "4000, 8, 500"})
  void aClientThatFallsEverFurtherBehindShowsLifeUntilItStopsReading(
      int bytes, int readsPerBeat, int backlog) {
    read(1);
    push(backlog, bytes);
    watch();

    for (int beat = 0; beat < 30; beat++) {
      push(80, bytes);
      read(readsPerBeat);
      loop.runTimer(1);
      assertThat(signsMs.getLast()).isEqualTo(loop.millis() - 4000);
    }

    signsMs.clear();
    push(80, bytes);
    loop.runTimer(3);
    assertThat(signsMs).isEmpty();
  }

  @Test
  @ExpectedToFail("C2101")
  void soDoesOneThatReadsOneValueABeat() {
    aClientThatFallsEverFurtherBehindShowsLifeUntilItStopsReading(4000, 1, 0);
  }

  @Test
  @ExpectedToFail("C902")
  void aClientThatHasNeverAnsweredAPingDoesNotStayPresentForGood() {
    watch();

    loop.runTimer(1000);

    assertThat(channel.isOpen() && signsMs.isEmpty()).isFalse();
  }

  @Test
  void anApplicationWithoutPresenceSendsNoMarkers() {
    EmbeddedChannel unpinged = new EmbeddedChannel();

    new SocketPulse(unpinged, loop).wroteMessage(1 << 20, () -> {});

    assertThat(unpinged.flushOutbound().outboundMessages()).isEmpty();
  }

  private void push(int messages, int bytes) {
    for (int i = 0; i < messages; i++) {
      channel.writeOutbound("a value");
      pulse.wroteMessage(bytes, () -> {});
    }
  }

  private void read(int frames) {
    for (int i = 0; i < frames; i++) {
      if (channel.outboundMessages().poll() instanceof PingWebSocketFrame ping) {
        pulse.heardMessage();
        if (!ping.content().isReadable()) {
          pulse.heardPong();
        }
      }
    }
  }

  private void watch() {
    pulse.add(
        1,
        new OpenWatch() {
          @Override
          public void run() {}

          @Override
          public void wasAliveAt(long atMs) {
            signsMs.add(atMs);
          }
        });
  }

  private static final class OneTimerLoop implements Loop {
    private long nowNanos;
    private long dueNanos;
    private Runnable timer = () -> {};

    void runTimer(int times) {
      for (int i = 0; i < times; i++) {
        nowNanos = dueNanos;
        timer.run();
      }
    }

    @Override
    public long nanos() {
      return nowNanos;
    }

    @Override
    public long wallMs() {
      return millis();
    }

    @Override
    public RandomGenerator random() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      dueNanos = nowNanos + delayNanos;
      timer = task;
      return () -> {};
    }
  }
}
