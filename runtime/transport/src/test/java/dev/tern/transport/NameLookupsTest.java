package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class NameLookupsTest {
  private static final TransportSettings EAST = TransportSettings.of("test", "east");

  @Test
  void aLoopGoesOnWhileANameServerKeepsItsDialWaiting() throws InterruptedException {
    CompletableFuture<InetAddress> slow = new CompletableFuture<>();
    try (Transport node = Transport.listening(EAST, "127.0.0.1", 0);
        Transport dialler = Transport.client(EAST)) {
      Address literal = new Party(node.endpoint(0)).endpoint.address();
      Address named = new Address("east", "slow.invalid", literal.port(), 0);
      Party client = new Party(dialler.endpoint(0));
      dialler.names.resolver = _ -> slow.join();

      client.send(named, "waits for the name");
      client.reach(literal);
      slow.complete(InetAddress.getLoopbackAddress());

      // The pongs of the other address cannot stand for this one's.
      Party second = new Party(dialler.endpoint(1));
      second.reach(named);
    } finally {
      slow.cancel(false);
    }
  }

  @Test
  void aNameThatIsUnknownIsReported() {
    CompletableFuture<String> refusal = new CompletableFuture<>();
    try (Transport dialler = Transport.client(EAST)) {
      dialler.onRefusal((_, reason) -> refusal.complete(reason));
      dialler.names.resolver =
          host -> {
            throw new UnknownHostException(host);
          };

      new Party(dialler.endpoint(0)).send(new Address("east", "nobody.invalid", 1, 0), "ping");

      assertThat(refusal.join()).isEqualTo("its host name is unknown");
    }
  }
}
