package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.caller.OpenWatch;
import dev.tern.core.port.Loop;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a socket's watch of presence is told of its client's life. */
final class SocketPulseTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final OneTimerLoop loop = new OneTimerLoop();
  private final BeatRounds rounds = new BeatRounds(loop);
  private final SocketPulse pulse = new SocketPulse(channel, loop, rounds, signalsTo(channel));
  private final List<Long> signsMs = new ArrayList<>();

  SocketPulseTest() {
    pulse.beginMarking();
  }

  @Test
  void aPongShowsLifeAsOfItsPingAndSilenceShowsNone() {
    watch();
    loop.runTimer(3);
    assertThat(signsMs).containsExactly(0L);

    read(2);
    assertThat(signsMs).as("after the pongs to earlier beats").containsExactly(0L);
    read(1);
    assertThat(signsMs).containsExactly(0L, 10_500L);
    assertThat(channel.outboundMessages()).isEmpty();
  }

  @Test
  void messagesShowLifeWhileAPingIsHeldUp() {
    watch();
    loop.runTimer(1);
    pulse.heardFrame();
    loop.runTimer(2);

    assertThat(signsMs).containsExactly(0L, 3500L);
  }

  @Test
  void aClientThatSendsMessagesIsPingedOnlyOnceItHasStopped() {
    watch();
    for (int i = 1; i <= 10; i++) {
      loop.nowNanos = i * 2_500_000_000L;
      pulse.heardFrame();
      pulse.heardMessage();
      loop.runTimer(1);
      assertThat(signsMs.getLast()).isEqualTo(i * 2500L);
    }
    assertThat(channel.outboundMessages()).isEmpty();

    loop.runTimer(1);
    assertThat(loop.millis()).isEqualTo(28_500);
    assertThat(channel.outboundMessages()).hasSize(1);
  }

  @Test
  void aMessageThatWaitedOutAPauseIsNotTakenForNew() {
    watch();
    loop.nowNanos = 30_000_000_000L;
    pulse.heardFrame();
    pulse.heardMessage();
    loop.timer.run();

    assertThat(signsMs).containsExactly(0L);
  }

  @Test
  void aSocketIsClosedAfterAMinuteOfSilence() {
    watch();
    loop.runTimer(17);
    assertThat(channel.isOpen()).isTrue();

    loop.runTimer(2);
    assertThat(channel.isOpen()).isFalse();
    assertThat(signsMs).as("of a client that has never answered a ping").containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientThatAnswersOnlyOneOfSeveralPingsGoesOnShowingLife(boolean theLatest) {
    watch();
    push(16, 50);
    loop.runTimer(1);
    push(16, 50);
    List<Object> pings =
        channel.outboundMessages().stream().filter(PingWebSocketFrame.class::isInstance).toList();
    channel.outboundMessages().clear();
    channel.outboundMessages().add(theLatest ? pings.getLast() : pings.getFirst());
    read(1);

    for (int beat = 0; beat < 30; beat++) {
      loop.runTimer(1);
      read(1);
      assertThat(signsMs.getLast()).isEqualTo(loop.millis());
    }
    assertThat(signsMs).contains(3500L);
    assertThat(channel.isOpen()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4000, 8, 0", "50, 20, 0", "4000, 8, 500"})
  void aClientThatFallsEverFurtherBehindShowsLifeUntilItStopsReading(
      int bytes, int readsPerBeat, int backlog) {
    push(backlog, bytes);
    watch();

    for (int beat = 0; beat < 30; beat++) {
      push(80, bytes);
      read(readsPerBeat);
      loop.runTimer(1);
      assertThat(signsMs.getLast()).isEqualTo(loop.millis() - 3500);
    }

    signsMs.clear();
    push(80, bytes);
    loop.runTimer(3);
    assertThat(signsMs).isEmpty();
  }

  /** Its next ping lies behind 16 KiB, and until then it sends what a dead client would. */
  @Test
  void oneThatReadsLessThanAMarkersWorthLooksSilentUntilItReachesAPing() {
    watch();
    push(80, 4000);
    for (int beat = 0; beat < 5; beat++) {
      read(1);
      loop.runTimer(1);
    }
    assertThat(signsMs).containsExactly(0L);

    read(1);
    loop.runTimer(1);
    assertThat(signsMs).containsExactly(0L, 17_500L);
  }

  @Test
  void aHeartbeatLeavesWithEachPingAndOnlyWhileSomethingIsOwed() {
    boolean[] owes = {true};
    pulse.breakSilences(3500, () -> owes[0]);
    pulse.owe();
    loop.runTimer(2);
    assertThat(channel.outboundMessages()).containsExactly("heartbeat", "heartbeat");
    assertThat(loop.millis()).isEqualTo(7000);

    loop.nowNanos += 1_000_000_000L;
    watch();
    channel.outboundMessages().clear();
    loop.runTimer(3);
    assertThat(loop.millis()).isEqualTo(17_500);
    assertThat(channel.outboundMessages()).hasSize(6);

    pulse.remove(1);
    owes[0] = false;
    loop.runTimer(1);
    assertThat(channel.outboundMessages()).hasSize(6);
  }

  @Test
  void aCrowdsBeatsAreSpreadOverTheirRound() {
    List<Long> timesMs = new ArrayList<>();
    for (int i = 0; i < 3200; i++) {
      rounds.at(1010, () -> timesMs.add(loop.millis()));
    }

    loop.runTimer(50);

    assertThat(timesMs).hasSize(3200).allMatch(it -> it >= 1000 && it < 1125);
    assertThat(timesMs.stream().distinct()).hasSize(50);
  }

  /** X10401. */
  @Test
  void aLoopWithLongTurnsStillKeepsUpWithThem() {
    SlowLoop slow = new SlowLoop();
    BeatRounds ofSlow = new BeatRounds(slow);
    List<Long> lateMs = new ArrayList<>();
    for (int i = 0; i < 14_000; i++) {
      long dueMs = i / 4;
      ofSlow.at(dueMs, () -> lateMs.add(slow.millis() - dueMs));
    }

    for (long ms = 0; ms < 4000; ms += 100) {
      slow.turnAt(ms);
    }

    assertThat(lateMs).hasSize(14_000).allMatch(it -> it <= 100 + BeatRounds.ROUND_MS);
  }

  /** A client asks for a heartbeat of 3.5 s, and pings after 4. */
  @ParameterizedTest
  @ValueSource(ints = {300, 690, 860, 1100})
  void andItsHeartbeatsComeBeforeTheClientMissesThem(int turnMs) {
    SlowLoop slow = new SlowLoop();
    BeatRounds ofSlow = new BeatRounds(slow);
    List<Long> writtenMs = new ArrayList<>(List.of(0L));
    SocketPulse one =
        new SocketPulse(channel, slow, ofSlow, (_, _, _) -> writtenMs.add(slow.millis()));
    one.breakSilences(3500, () -> true);
    one.owe();
    for (long othersMs = 0; othersMs < 30_000; othersMs += 100) {
      ofSlow.at(othersMs, () -> {});
    }

    for (long ms = 0; ms < 30_000; ms += turnMs) {
      slow.turnAt(ms);
    }

    assertThat(writtenMs).hasSizeGreaterThan(7);
    for (int i = 1; i < writtenMs.size(); i++) {
      assertThat(writtenMs.get(i) - writtenMs.get(i - 1)).isBetween(2500L, 4000L);
    }
  }

  @Test
  void aClientThatTheNodeDoesNotReadCountsAsAliveForThatLong() {
    boolean[] throttled = {true};
    pulse.excuseWhile(() -> throttled[0]);
    watch();
    loop.runTimer(20);
    throttled[0] = false;
    loop.runTimer(3);

    assertThat(signsMs.getLast()).isEqualTo(70_000);
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void anApplicationWithoutPresenceSendsNoMarkers() {
    EmbeddedChannel unpinged = new EmbeddedChannel();

    new SocketPulse(unpinged, loop, rounds, signalsTo(unpinged)).wroteMessage(1 << 20);

    assertThat(unpinged.flushOutbound().outboundMessages()).isEmpty();
  }

  private static SocketPulse.Signals signalsTo(EmbeddedChannel client) {
    return (ping, number, heartbeat) -> {
      if (ping) {
        client.write(new PingWebSocketFrame(Unpooled.wrappedBuffer(new byte[] {number})));
      }
      if (heartbeat) {
        client.write("heartbeat");
      }
    };
  }

  private void push(int messages, int bytes) {
    for (int i = 0; i < messages; i++) {
      channel.writeOutbound("a value");
      pulse.wroteMessage(bytes);
    }
    channel.flush();
  }

  private void read(int frames) {
    for (int i = 0; i < frames; i++) {
      if (channel.outboundMessages().poll() instanceof PingWebSocketFrame ping) {
        pulse.heardFrame();
        pulse.heardPong(ping.content());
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
