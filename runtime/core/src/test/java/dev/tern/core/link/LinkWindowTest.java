package dev.tern.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sender that always has more, on a link with one queue. */
final class LinkWindowTest {
  private static final int PIECE_BYTES = 60 << 10;

  private record Echo(LinkWindow.Mark mark, double atMs) {}

  private final LinkWindow window = new LinkWindow(PIECE_BYTES);
  private final ArrayDeque<Echo> echoes = new ArrayDeque<>();
  private long nowMs;
  private double freeAtMs;
  private double longestQueueMs;

  @ParameterizedTest
  @CsvSource({"875, 70", "875, 250", "12500, 70", "12500, 250", "50000, 250"})
  void keepsALinkBusyAndItsQueueShort(int bytesAMs, int roundTripMs) {
    busyShare(3000, bytesAMs, roundTripMs);

    assertThat(busyShare(60_000, bytesAMs, roundTripMs)).isGreaterThan(0.97);
    assertThat(longestQueueMs).isLessThan(450);
  }

  @Test
  void sendsTheLargestStateOverAWideLinkInThreeRoundTrips() {
    int bytesAMs = 312_500;
    int ms = 3 * 250 + 50;

    assertThat(busyShare(ms, bytesAMs, 250) * bytesAMs * ms).isGreaterThan(2.0 * (8 << 20));
  }

  @Test
  void followsALinkThatBecomesThin() {
    busyShare(3000, 12_500, 100);
    busyShare(20_000, 875, 100);

    assertThat(busyShare(20_000, 875, 100)).isGreaterThan(0.97);
    assertThat(longestQueueMs).isLessThan(450);
  }

  @Test
  void doesNotTakeALongerWayForAFullOne() {
    busyShare(3000, 12_500, 70);

    assertThat(busyShare(8000, 12_500, 700)).isGreaterThan(0.3);
    assertThat(busyShare(10_000, 12_500, 700)).isGreaterThan(0.97);
  }

  @Test
  void norAStallForAQueue() {
    busyShare(3000, 312_500, 100);
    long limitBytes = window.limitBytes();
    nowMs += 900;
    busyShare(1, 312_500, 100);

    assertThat(window.limitBytes()).isGreaterThanOrEqualTo(limitBytes);
  }

  private double busyShare(int forMs, int bytesAMs, int roundTripMs) {
    long arrivedPieces = 0;
    longestQueueMs = 0;
    for (long endMs = nowMs + forMs; nowMs < endMs; nowMs++) {
      for (; !echoes.isEmpty() && echoes.element().atMs() <= nowMs; arrivedPieces++) {
        window.passed(echoes.remove().mark(), nowMs);
      }
      while (!window.isFull()) {
        window.sent(PIECE_BYTES, nowMs);
        freeAtMs = Math.max(freeAtMs, (double) nowMs) + (double) PIECE_BYTES / bytesAMs;
        longestQueueMs = Math.max(longestQueueMs, freeAtMs - nowMs);
        echoes.add(new Echo(window.mark(nowMs, true), freeAtMs + roundTripMs));
      }
    }
    return (double) arrivedPieces * PIECE_BYTES / forMs / bytesAMs;
  }
}
