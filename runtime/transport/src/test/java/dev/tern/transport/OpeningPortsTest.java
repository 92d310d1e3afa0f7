package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class OpeningPortsTest {
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);

  /** A starting node opens its HTTP port when other regions can already ask it to relay. */
  @Test
  void aPortOpensWhileTheAcceptingThreadStartsARelay() {
    Transport transport = Transport.client(TransportSettings.of("test", "north"));
    Channel first = transport.accept(ANY_PORT, _ -> {});
    CompletableFuture<Channel> second = new CompletableFuture<>();

    first
        .eventLoop()
        .execute(
            () -> {
              Thread opener =
                  Thread.ofPlatform()
                      .daemon()
                      .start(() -> second.complete(transport.accept(ANY_PORT, _ -> {})));
              while (opener.isAlive() && opener.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
              }
              transport.relayEndpoint();
            });

    assertThat(second).succeedsWithin(Duration.ofSeconds(60)).matches(Channel::isActive);
    transport.close();
  }
}
