package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.transport.Handshake.Reply;
import dev.tern.transport.Handshake.Verdict;
import dev.tern.transport.PeerClocks.Reading;
import io.netty.buffer.ByteBufUtil;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

final class PeerClocksTest {
  private static final long HOUR_MS = 3_600_000;
  private static final Address ONE = new Address("west", "one", 1, 0);
  private static final Address OTHER = new Address("west", "other", 1, 0);

  private final PeerClocks clocks = new PeerClocks();

  @Test
  void timeThatOnlyAPeerHasSeenPassWasMissed() {
    clocks.heard(ONE, new Reading(5 * HOUR_MS, 0, 0));
    clocks.heard(ONE.withEndpoint(1), new Reading(6 * HOUR_MS + 7, 7, 7));

    assertThat(clocks.missedMs()).isEqualTo(HOUR_MS);
  }

  @Test
  void aNodeThatIsNewShowsItToo() {
    clocks.heard(ONE, new Reading(0, 0, 0));
    clocks.heard(OTHER, new Reading(HOUR_MS, 0, 0));

    assertThat(clocks.missedMs()).isEqualTo(HOUR_MS);
  }

  @Test
  void timeThatEitherOwnClockHasSeenWasNot() {
    clocks.heard(ONE, new Reading(0, 0, 0));
    clocks.heard(ONE, new Reading(HOUR_MS, HOUR_MS, 0));
    clocks.heard(ONE, new Reading(2 * HOUR_MS, 0, HOUR_MS));

    assertThat(clocks.missedMs()).isZero();
  }

  @Test
  void aNodeWhoseClockIsAheadCountsOnlyOnce() {
    for (int i = 0; i < 3; i++) {
      clocks.heard(ONE, new Reading(0, 0, 0));
      clocks.heard(OTHER, new Reading(HOUR_MS, 0, 0));
    }

    assertThat(clocks.missedMs()).isEqualTo(HOUR_MS);
  }

  @Test
  void whatWasQueuedBeforeAWelcomeThatShowsASuspensionIsNotSent() throws Exception {
    try (Transport transport = Transport.client(TransportSettings.of("tern", "west"));
        ServerSocket node = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"))) {
      Party party = new Party(transport.endpoint(0));
      Address address = new Address("west", "127.0.0.1", node.getLocalPort(), 0);
      party.endpoint.submit(() -> heardAtTimeZero(party.endpoint, address)).join();

      party.send(address, "old");
      try (Socket socket = node.accept()) {
        socket.setSoTimeout((int) Party.PATIENCE_S * 1000);
        DataInputStream in = new DataInputStream(socket.getInputStream());
        in.skipNBytes(Integer.BYTES);
        in.skipNBytes(in.readUnsignedShort());
        Reply welcome = new Reply(Verdict.WELCOME, "", HOUR_MS);
        socket.getOutputStream().write(ByteBufUtil.getBytes(welcome.encode()));
        assertThat(Party.next(party.disconnects)).isEqualTo(address);
        party.send(address, "new");

        assertThat(nextFrame(in)).contains("new").doesNotContain("old");
      }
    }
  }

  @Test
  void aWelcomeTellsTheTime() throws Exception {
    TransportSettings settings = TransportSettings.of("tern", "west");
    try (Transport client = Transport.client(settings);
        Transport node = Transport.listening(settings, "127.0.0.1", 0)) {
      Party party = new Party(client.endpoint(0));
      Address address = new Party(node.endpoint(0)).endpoint.address();
      party.endpoint.submit(() -> heardAtTimeZero(party.endpoint, address)).join();

      party.reach(address);

      assertThat(party.endpoint.submit(party.endpoint::missedMs).join())
          .isGreaterThan(System.currentTimeMillis() - HOUR_MS);
    }
  }

  private static Address heardAtTimeZero(Endpoint endpoint, Address from) {
    endpoint.heardTime(from, 0);
    return from;
  }

  private static String nextFrame(DataInputStream in) throws IOException {
    int length = in.readInt();
    in.skipNBytes(Integer.BYTES);
    return new String(in.readNBytes(length), StandardCharsets.ISO_8859_1);
  }
}
