package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** K9601. Five peers of one process look every 400 ms whether they may dial another again. */
final class RedialTurnsTest {
  private static final Address SILENT = new Address("west", "far", 7100, 0);

  private static final class Peer implements RedialTurns.Waiter {
    int woken;

    @Override
    public void dialNow() {
      woken++;
    }
  }

  private final RedialTurns turns = new RedialTurns();
  private final List<Peer> peers = Stream.generate(Peer::new).limit(5).toList();
  private long nowMs;

  @Test
  void inACutOneOfThemDialsEvery400MsAndItsAnswerWakesTheOthers() {
    assertThat(dialsIn(10_000)).isEqualTo(25);

    turns.answered(SILENT.withEndpoint(3));

    assertThat(peers.stream().map(it -> it.woken)).containsExactly(0, 1, 1, 1, 1);
  }

  @Test
  void oneDialThatWasTakenSlowsThoseThatAFullQueueDrops() {
    assertThat(turns.take(SILENT, new Peer(), true, nowMs)).isTrue();

    assertThat(dialsIn(15_000)).isBetween(6, 14);
    dialsIn(3000);
    assertThat(dialsIn(4000)).isEqualTo(10);
  }

  @Test
  void anotherProcessHasTurnsOfItsOwn() {
    dialsIn(400);

    assertThat(turns.take(new Address("west", "far", 7200, 0), new Peer(), false, 0)).isTrue();
  }

  private int dialsIn(long ms) {
    int dials = 0;
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs += 400) {
      for (int i = 0; i < peers.size(); i++) {
        dials += turns.take(SILENT.withEndpoint(i), peers.get(i), false, nowMs) ? 1 : 0;
      }
    }
    return dials;
  }
}
