package dev.tern.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.server.config.NodeConfig;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node that has just left disk format 3, which gave some idempotency keys other ids. */
@Timeout(240)
final class RenamedKeyTest {
  private static final String HELD = "before the upgrade";

  private final int httpPort = Loopback.freePort();

  @Test
  void aKeyThatIsNotAsciiRunsOnlyIfItIsDatedAfterTheUpgrade(@TempDir Path folder) throws Exception {
    Files.createFile(folder.resolve("format@3"));
    int port = Loopback.freePort();
    Map<String, Object> founder = Map.of("name", "n", "zone", "n", "address", "127.0.0.1:" + port);
    Map<String, Object> settings =
        Map.ofEntries(
            Map.entry("name", "n"),
            Map.entry("region", "east"),
            Map.entry("data_dir", folder.toString()),
            Map.entry("network.port", port),
            Map.entry("network.http_port", httpPort),
            Map.entry("store.founders", List.of(founder)));
    try (TernNode node = TernNode.start(NodeConfig.of(settings))) {
      node.init(Duration.ofSeconds(60));
      node.awaitReady(Duration.ofSeconds(60));
      long nowMs = System.currentTimeMillis();

      assertThat(append("Zoë-17")).contains("in_doubt", HELD);
      assertThat(append("Zoë-17\r\nIdempotency-Key-Date: " + (nowMs - 600_000))).contains(HELD);
      assertThat(append("Zoë-18\r\nIdempotency-Key-Date: " + nowMs)).contains("confirmed");
      assertThat(append("Zoe-19")).contains("confirmed");
    }
  }

  /** Repeats the call while a busy machine keeps the node from deciding it. */
  private String append(String keyAndHeaders) throws IOException, InterruptedException {
    String request =
        "POST /v1/actors/SingleLog/k/append HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: 5\r\nIdempotency-Key: %s\r\n\r\n[\"a\"]"
            .formatted(keyAndHeaders);
    while (true) {
      try (Socket socket = new Socket("127.0.0.1", httpPort)) {
        socket.getOutputStream().write(request.getBytes(UTF_8));
        String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
        if (response.contains(HELD) || !response.matches("(?s).*\"(refused|in_doubt)\".*")) {
          return response;
        }
      }
      Thread.sleep(100);
    }
  }
}
