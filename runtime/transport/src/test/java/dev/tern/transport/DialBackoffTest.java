package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** X10403: a peer that is behind is not made to fall further behind. */
@Timeout(60)
final class DialBackoffTest {
  /** The gaps are at least 0.4, 0.8, 1.5 and 1.5 s. A slow machine only makes them longer. */
  @Test
  void aPeerThatTakesDialsAndAnswersNoneIsDialledEverLessOften() throws IOException {
    List<Socket> taken = new ArrayList<>();
    try (ServerSocket busy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Transport client = Transport.client(TransportSettings.of("test", "west"))) {
      Address address = new Address("west", "127.0.0.1", busy.getLocalPort(), 0);
      Endpoint loop = client.endpoint(0);
      long beganNanos = System.nanoTime();
      loop.execute(() -> keepSending(loop, address));
      while (taken.size() < 5) {
        taken.add(busy.accept());
      }

      assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos)).isGreaterThan(4000);
    } finally {
      for (Socket socket : taken) {
        socket.close();
      }
    }
  }

  /** K9601. Alone, each of the twelve would have dialled three times by then. */
  @Test
  void theLoopsOfAProcessTakeTurnsAtDiallingAnotherAgain() throws IOException {
    int peers = 12;
    List<Socket> taken = new ArrayList<>();
    try (ServerSocket busy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Transport client = Transport.client(TransportSettings.of("test", "west"))) {
      long beganNanos = System.nanoTime();
      for (int id = 0; id < 3; id++) {
        Endpoint loop = client.endpoint(id);
        for (int to = 0; to < peers / 3; to++) {
          Address address = new Address("west", "127.0.0.1", busy.getLocalPort(), to);
          loop.execute(() -> keepSending(loop, address));
        }
      }
      while (taken.size() < peers + 5) {
        taken.add(busy.accept());
      }

      assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos)).isGreaterThan(3000);
    } finally {
      for (Socket socket : taken) {
        socket.close();
      }
    }
  }

  @Test
  void aRefusalThatCostAHandshakeEarnsALongerRestThanAClosedPortAndNoTwoAreInStep() {
    DialBackoff backoff = new DialBackoff(new SplittableRandom(1));

    long[] afterTls = LongStream.range(0, 40).map(_ -> backoff.nextRestMs(true)).toArray();
    long afterClosedPort = backoff.nextRestMs(false);
    backoff.welcomed();

    assertThat(LongStream.of(afterTls).skip(10).distinct())
        .hasSizeGreaterThan(20)
        .allMatch(it -> it >= 800);
    assertThat(afterClosedPort).isLessThanOrEqualTo(400);
    assertThat(backoff.nextRestMs(true)).isLessThanOrEqualTo(20);
  }

  private static void keepSending(Endpoint loop, Address to) {
    loop.peer(to).send(new Note("anyone?"));
    loop.scheduleMs(100, () -> keepSending(loop, to));
  }
}
