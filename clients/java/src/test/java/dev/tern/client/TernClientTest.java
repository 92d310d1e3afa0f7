package dev.tern.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * What a client does before it has a cluster. The benchmark's tests drive it against a real one.
 */
final class TernClientTest {
  @Test
  void aSeedWithoutAPortIsNamedInTheError() {
    assertThatThrownBy(() -> TernClient.connect("10.0.0.1"))
        .hasMessageContainingAll("10.0.0.1", "host:port");
  }

  @Test
  void connectingToAPortThatIsNotTernsGivesUpAndSaysWhatToCheck() throws IOException {
    try (ServerSocket mute = new ServerSocket(0, 16, InetAddress.getByName("127.0.0.1"))) {
      String seed = "127.0.0.1:" + mute.getLocalPort();
      TernClient.Builder builder =
          TernClient.builder().seeds(seed).connectTimeout(Duration.ofMillis(300));

      assertThatThrownBy(builder::connect)
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContainingAll(seed, "HTTP port");
    }
  }
}
