package dev.tern.server.config;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.port.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.naming.Context;
import org.junit.jupiter.api.Test;

class SeedNameTest {
  @Test
  void aNameWithAPortStandsForItsAddresses() throws IOException {
    assertThat(SeedName.parse("east", "localhost:7100").lookUp())
        .containsExactly(new Address("east", "127.0.0.1", 7100, 0));
    assertThatThrownBy(() -> SeedName.parse("east", "a:1, b:2")).hasMessageContaining("[brackets]");
  }

  @Test
  void aServicesNameStandsForTheHostsOfItsRecords() throws IOException {
    SeedName name = SeedName.parse("east", "_tern._tcp.east.test");
    try (DatagramSocket server = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      System.setProperty(Context.PROVIDER_URL, "dns://127.0.0.1:" + server.getLocalPort());
      var _ = CompletableFuture.runAsync(() -> answer(server, List.of("N2", "n1")));
      assertThat(name.lookUp())
          .containsExactly(new Address("east", "n1", 7100, 0), new Address("east", "n2", 7100, 0));

      var _ = CompletableFuture.runAsync(() -> answer(server, List.of()));
      assertThatThrownBy(name::lookUp).hasMessageContaining("has no SRV record");
    } finally {
      System.clearProperty(Context.PROVIDER_URL);
    }
  }

  /** Answers one question, with a record for each host. */
  private static void answer(DatagramSocket server, List<String> hosts) {
    try {
      DatagramPacket packet = new DatagramPacket(new byte[512], 512);
      server.receive(packet);
      ByteBuffer reply = ByteBuffer.wrap(packet.getData()).position(packet.getLength());
      reply.putShort(2, (short) 0x8180).putShort(6, (short) hosts.size());
      for (String host : hosts) {
        // The question's name, SRV, IN, a lifetime and a length; then priority, weight and port.
        reply.putShort((short) 0xC00C).putShort((short) 33).putShort((short) 1).putInt(1);
        reply.putShort((short) (8 + host.length())).putInt(0).putShort((short) 7100);
        reply.put((byte) host.length()).put(host.getBytes(US_ASCII)).put((byte) 0);
      }
      packet.setLength(reply.position());
      server.send(packet);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
