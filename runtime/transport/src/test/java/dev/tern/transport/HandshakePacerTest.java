package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** X10401: whose handshake begins, and when. */
final class HandshakePacerTest {
  private final EmbeddedChannel port = new EmbeddedChannel();
  private final List<String> begun = new ArrayList<>();
  private long lagMs;
  private final HandshakePacer pacer =
      new HandshakePacer(
          port.eventLoop(), () -> TimeUnit.MILLISECONDS.toNanos(lagMs), 2, new ProberAddresses());

  HandshakePacerTest() {
    port.freezeTime();
  }

  @Test
  void aRoundLastsAsLongAsTheLoopsLagAndTheNewestGoFirst() {
    lagMs = 100;
    List.of("a", "b", "c", "d", "e", "f", "g").forEach(this::ask);
    pass(99);
    assertThat(begun).containsExactly("a", "b");

    lagMs = 0;
    pass(1);
    assertThat(begun).containsExactly("a", "b", "g", "f");
    pass(2);
    assertThat(begun).containsExactly("a", "b", "g", "f", "e", "d");
  }

  @Test
  void oneThatWasLetInNeverWaitsAgainAndOneThatHasGoneTakesNoTurn() {
    Channel first = ask("a");
    List.of("b", "c", "d").forEach(this::ask);
    ask("gone").close();

    pacer.submit(first, () -> begun.add("a's upgrade"));
    pass(2);

    assertThat(begun).containsExactly("a", "b", "a's upgrade", "d", "c");
  }

  /** Embedded channels all have one address. */
  @Test
  void aFewFromAnAddressThatHasProbedGetInBesideAFullRound() {
    List.of("a", "b", "c").forEach(this::ask);

    pacer.noteProbe(new EmbeddedChannel());
    List.of("probe", "another", "one too many").forEach(this::ask);

    assertThat(begun).containsExactly("a", "b", "probe", "another");
  }

  @Test
  void oneWhoseTurnNeverComesIsClosed() {
    lagMs = HandshakePacer.LONGEST_WAIT_MS + 1;
    List.of("a", "b").forEach(this::ask);
    Channel late = ask("late");

    pass(lagMs);

    assertThat(late.isOpen()).isFalse();
    assertThat(begun).containsExactly("a", "b");
  }

  @Test
  void aLoopLagsAfterALongTurnUntilItHasRested() {
    TurnMeter meter = new TurnMeter();
    long endNanos = System.nanoTime() + 1_000_000_000;
    meter.pollEnded(endNanos - 40_000_000);
    meter.turnEnded(endNanos);
    meter.turnEnded(endNanos + 1_000_000);

    assertThat(meter.lagNanos(endNanos + 40_000_000)).isEqualTo(40_000_000);
    assertThat(meter.lagNanos(endNanos + 80_000_000)).isZero();
  }

  private Channel ask(String name) {
    Channel channel = new EmbeddedChannel();
    pacer.submit(channel, () -> begun.add(name));
    return channel;
  }

  private void pass(long ms) {
    port.advanceTimeBy(ms, TimeUnit.MILLISECONDS);
    port.runScheduledPendingTasks();
  }
}
